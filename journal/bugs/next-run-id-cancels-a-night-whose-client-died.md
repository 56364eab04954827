# The next run id cancelled a night whose client had died

**Found by** the testing of the operator's tools.

**How it showed.** Sunday's client was killed. Monday's night, with another parameter, replaced Sunday's running SQL job without `--replace`, and the job that needed it was cancelled.

**Cause.** A night's claim ends with its client. After that, only jobs with users' code held up another id.

**Fix.** The rule of [night-gets-the-tables-of-a-later-run-id](night-gets-the-tables-of-a-later-run-id.md): another run id waits for its turn.

**Test.** `RunIdTest.unfinishedSqlIsAwaitedByAnotherIdEvenIfItsClientIsGone`. It was seen to fail without the fix.

**Cost.** To abandon a night for one with another id, cancel it or give `--replace`.
