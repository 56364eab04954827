# A jar's tasks lost their static fields after `addFile`

**Found by** the testing of clients and connectors.

**How it showed.** A task set a static field and a system property. After `sc.addFile` or `sc.addJar`, the next task in that executor found both null. Stock Spark, with `local-cluster[1,1,1024]`, keeps both.

**Cause.** Each list of added files had its own workspace, and so its own class loader. By the code, the driver also held a workspace only through its stages, so a garbage collection between two actions could have the same effect.

**Fix.** `SentWorkspaces` keeps a program's workspace until the program ends. Later files are written into its folder, and later jars join its class loader, in the order in which they were added.
A new workspace is still made if a name gets other contents. A notebook's session [has its own from the start](notebook-sessions-share-their-working-folder.md).
A jar was tried with SQL's `ADD FILE` and `ADD JAR`, and with `addArtifact`. Each added the file for the whole program, and the fields kept their values.

**Test.** `OneExecutorTest.staticFieldsOutlastAnAddedFileOrJar`. It was seen to fail without the fix.

**Cost.** A notebook server keeps the files of up to 16 sessions in the executors after those have ended.
