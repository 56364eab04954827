# A notebook's statement with several INSERTs failed if its server's session expired while it ran

**How it shows.** The notebook's server is paused for 9 s during the second INSERT. The statement runs to its end and fails with "no node has row-0 any more". No table has changed, so it can be run again.

**Found by.** A review of [the fix for programs](save-fails-if-its-session-ends-just-before-its-commit.md). A tester reproduced it.

**Cause.** The first INSERT's chunks wait under a lease, which ends with the session. Nodes keep a program's chunks for as long as its job is unfinished, but a server is no such job.

**Fix.** The driver that hosts the server now holds its leases, one for each query and one for the whole of such a statement. It ends them when the server asks it to, or when the server ends.

**Tried or rejected.** A server runs for days, so it cannot keep all that it has claimed, as a job does.

**Cost.** Each query sends its host two more requests. A drain waits for the query of a paused server, as it does for a paused program.

**Test.** `PausedNotebookTest`.
