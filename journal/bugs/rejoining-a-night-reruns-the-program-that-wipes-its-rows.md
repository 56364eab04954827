# Joining a running night started its restartable program again, which wiped another's rows

**How it showed.** `reset` was restartable, had emptied a table, and was complete. `billing` needed it, had appended rows, and was still running. The same command ran `reset` again, joined `billing`, and exited with 0. The table was empty.

**Found by.** A tester of [the fix for joining a night](rejoining-a-running-night-fails-it.md).

**Cause.** Only a complete program that needed `reset` kept it from running again.

**Fix.** Neither being restartable nor `--forget-writes` starts a complete program while an unfinished job needs it. It is kept, or else nothing is submitted. With `--again`, nothing is submitted while a running program needs it.

**Test.** `ResubmissionTest.aProgramDoesNotRunAgainUnderAnUnfinishedJobThatNeedsIt`.

**Cost.** To run such a program again, its user must first wait for the jobs that need it, or cancel them.
