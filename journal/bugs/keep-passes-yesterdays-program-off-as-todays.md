# `--keep` passed yesterday's program off as today's

**Found by** the testing of the operator's tools.

**How it showed.** `run --run-id tuesday --keep billing` exited with 0 on the strength of Monday's run. A later run under `tuesday` was then a retry, so Tuesday's rows were never written.

**Cause.** `RetryRules` checked that the program had completed with the same code, but not under which id.

**Fix.** `--keep` is refused if the command has a run id that the complete run lacks. The message gives that run's id.

**Test.** `RunIdTest.aProgramOfAnotherIdCannotBeKept`. It was seen to fail without the fix.

**Cost.** None.
