# A lost keeper put a stack trace in a program's log

**Found by** `ResumedScriptTest` with all its faults at all its statements, on an overloaded host.

**How it showed.** A script stopped, as it should, before a rename that was not safe to repeat. Its message began with an error and a stack trace of ZooKeeper's client, which had nothing to do with the failure: the script's session had expired, and it had made another.

**Cause.** A program's log left out the warnings of ZooKeeper and Curator, but not their errors. They log a lost connection as an error.

**Fix.** A program's log has nothing of the classes that connect again. An operation that gives up still fails with its own message, and the nodes' logs are as before.

**Test.** `ProgramLogTest`, which was seen to fail without the fix.

**Cost.** A program that uses Curator itself does not see Curator's log either.
