# Open: A client that is killed as it exits has its programs repeated by the retry

**How it shows.** `run` is killed after it has noted its night's success, and before it has exited with 0. The retry is taken for a new night, and appends again.

**Found by.** A tester of the core, as a sibling of [a lost reply to that note](bug-status-3-after-success-repeats-appends.md).

**Cause.** A process's exit and the journal cannot change in one step.

**State.** The moment is shorter, since the note no longer waits for witnesses, but it still lasts while the client closes its connections, which can take some tenths of a second. It cannot be closed. Sending the note only with the next submission would make the next night from any other machine pass for a retry, and so lose its writes.

**For users.** If `run` was killed after it had printed that every job is complete, don't give the command again.

**Test.** `known-bugs/run client-killed-as-it-exits-repeats-its-programs` is expected to fail, and depends on timing.
