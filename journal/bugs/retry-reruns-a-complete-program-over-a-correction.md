# A retry ran a complete program again, over a correction

**Found by** the testing of suspected losses.

**How it showed.** A restartable program overwrote a table and completed, and the job that needed it failed. Somebody loaded a corrected table. The retry ran the program again, the correction was gone, and the command exited with 0.

**Cause.** `RetryRules` took `restartable` to mean that the program may run again over anything. It means only that it is safe to repeat over its own writes.

**Fix.** `restartable` alone never repeats an unchanged complete program. That also holds for a retry of an older id after a later run of the job.
If the program's code or needed outputs have changed, it runs again only if `SubmittedJob.laterWrites` is empty. That takes two things. Each table that it changed has exactly the segments that it left, apart from what its dependents in the same submission did.
And no program outside the submission has written after needing it. A command without an id, after a night that failed, passes the same test. `--forget-writes` and a new id run the program as before.

**Tests.** In `RunIdTest`: `aProgramIsNotKeptForAJobThatWouldReadOtherRowsThanItSaved`, which used to assert the bug, `aChangedRestartableProgramRunsAgainOverItsOwnWritesOnly`,
`aRestartableProgramWhoseInputHasChangedDoesNotRunOverACorrection` and `aRetryOfAnOlderRunDoesNotRepeatARestartableProgramOverALaterRun`. `RetryHistoriesTest` again forbids a program to wipe its dependent's rows, and its histories now have a person who adds rows.
Four cases of `RunIdTest` were seen to fail without the check for later writes. The twelve histories of `RetryHistoriesTest` passed without it, so six with more edits were added, which fail without it.

**Not chosen.** Refusing every changed restartable program is simpler, but stops the ordinary retry in which a needed query has seen late rows.

**Limit.** Nothing records the state of a path or a database. So a retry [asks before it writes there again](changed-restartable-program-runs-over-a-corrected-path.md).

**Cost.** More retries are refused until someone gives `--keep`, `--forget-writes` or a new id. A submission reads each table that its complete programs changed.
