# A notebook's save stayed half done after its node was lost

**Found by** testing of the clients and connectors, with a kill that was aimed at a commit.

**How it showed.** The driver's node was killed while a notebook overwrote a table on an object store. The server came back on another node, and the target kept some new files and lacked some old ones.

**Cause.** A new driver undid a lost try's saves only if it failed the job. A server or a restartable program was started again instead, and undid them only when it next used that path or changed that file system.

**Fix.** `ApplicationRun` undoes a lost try's saves before it starts the next try, whatever the kind of job.

**Test.** `ProgramWritesTest.aLostDriversSaveIsUndoneBeforeTheNextTryStarts`. Its program was seen to fail without the fix.

**Cost.** Such a restart waits for the undo, and for up to 30 s if that file system does not answer.
