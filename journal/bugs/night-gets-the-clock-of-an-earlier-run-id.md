# A night got the clock of an earlier run id

**Found by** the testing of the operator's tools.

**How it showed.** An SQL job ran under `--run-id monday`, and was submitted again under `tuesday`. Tuesday's `current_timestamp()` was a time before its submission.

**Cause.** Any id could join plain SQL, and the job ran again only if its tables differed.

**Fix.** The rule of [night-gets-the-tables-of-a-later-run-id](night-gets-the-tables-of-a-later-run-id.md): another run id waits for its turn.

**Test.** `RunIdTest.unfinishedSqlIsAwaitedByAnotherIdEvenIfItsClientIsGone`. It was seen to fail without the fix.

**Cost.** None beyond that wait.
