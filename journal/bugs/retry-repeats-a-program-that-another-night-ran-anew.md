# A retry repeated a program that another command had run anew since the night failed

**How it showed.** A night had a program that appends, and another job that failed. Another command ran that program anew with the same arguments, as with `--again`, and succeeded. The night's retry then appended a third time.

**Found by.** A review of the code.

**Cause.** A program's record lists the nights that share its latest run (`SharedRuns`). A new run started with an empty list, so the failed night was forgotten.

**Fix.** The new run takes over the list, with each night marked as `outrun`. The retry of such a night is refused, since the new run is not its own, and its user chooses between `--keep` and `--forget-writes`. Other submissions ignore those nights.

**Limits.** A new run that is restartable takes over nothing, since it is safe to repeat. And since a night may never be retried, a further new run forgets those that are over 20 hours old. A retry after that repeats the program.

**Test.** `ResubmissionTest.aRetryIsRefusedOnceAnotherCommand…`, `aRetryIsRefusedAlsoIf…` and `theNextNightRunsOnceEachJob…`.

**Cost.** One more field in a program's record, which is false in those of earlier releases. While a job of the failed night is not complete, the next night's plain run is refused, as it is without the command in between.
