# Open: A notebook's statement with several INSERTs fails if its server's session expires while it runs

**How it shows.** The notebook's server is paused for 9 s during the second INSERT. The statement runs to its end and fails with "no node has row-0 any more". No table has changed, so it can be run again.

**Found by.** A review of [the fix for programs](save-fails-if-its-session-ends-just-before-its-commit.md). A tester reproduced it.

**Cause.** The first INSERT's chunks wait under a lease, which ends with the session. Nodes keep a program's chunks for as long as its job is unfinished, but a server is no such job.

**State.** Open, and no fix has been tried. A server runs for days, so it cannot simply keep all that it has claimed.

**Test.** `known-bugs/run notebooks-joint-inserts-fail-if-their-session-ends` is expected to fail.
