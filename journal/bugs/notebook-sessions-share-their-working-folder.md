# The functions of two notebooks shared their working folder

**Found by** the testing of clients and connectors.

**How it showed.** Two sessions used one `carpool connect`. Each had a UDF that fetched its own `rate.txt` into the working folder, unless it was there already. The second got the first's rate, without an error. Stock Spark Connect gives each its own.
A session also lost its working folder and its static fields when it added its first artifact.

**Cause.** A function's working folder is that of its workspace, and only a session that had added files had a workspace of its own.

**Fix.** Each session of a notebook server has its own workspace from its first query, and later artifacts join that. A stage that runs functions has the session in its id, and in the key by which a recent shuffle is reused. The sessions of a script or a jar still share a folder.

**A failed attempt.** The first one only named the workspace after the session, and left the reuse of shuffles as it was. It was set aside when `UnusedStagesTest.aNotebookReadsTheFilesOnceTheirCopiesHaveBeenDropped` failed beside it.
That failure also showed without the change, and was [another bug](connect-ignores-conf-if-a-server-is-running.md).

**Test.** `StockProgramsTest.eachNotebookHasItsOwnModulesAndFiles`, which compares with stock Spark. Without the fix each of its first three lines was seen to be wrong.

**Cost.** Each session unpacks the server's files in each executor, loads their classes, and compiles its own generated code there. That has not been measured.
Sessions are now to each other as jobs are. One with JVM code has [executors of its own](../program-executors.md).
The server keeps the workspaces of the 16 sessions that it has used last. Any other starts its next stage in a fresh folder, as it would on a new executor.
