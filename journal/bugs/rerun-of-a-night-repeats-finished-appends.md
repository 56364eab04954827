# A retry of a night repeated the appends of its complete programs

**How it showed.** One job of a night failed. A scheduler ran the same command again, and a program that had completed appended its 1,000 invoices a second time.

**Cause.** `Resubmission` forgot a run as soon as it completed.

**Fix.** A program's record keeps its `Origin` until a client is about to exit with 0 for the whole night (`Journal.noteSuccess`). Until then an unchanged program with the same arguments, night name and parameters stays complete when it is submitted again within 20 hours. Where the submission may be either a retry or new work, the program is refused. [The guide](../../docs/retries.md) lists those cases.

**Test.** `ResubmissionTest.aRetryOfANightKeepsItsCompleteProgramUntilAClientHasSeenItSucceed` and `aCompleteProgramThatCannotBeKeptIsRefusedUntilItsUserSaysOtherwise`.

**Holes in the first fix.** Each now has a test in `ResubmissionTest`.

- When another program of the night had failed after a write, its error advised `--forget-writes` or `--restartable`, and either one repeated the complete programs too. They now stay complete.
- A program was kept although its user had dropped the rows that it saved, or bad rows that it had read, so the night succeeded without them being made again. It is now refused.
- A client that joined a detached night and was lost did not make the next submission a retry. And after a detached retry had succeeded, later nights kept the program for 20 hours.

**Options that we rejected.** Keeping every unchanged program would silently skip the next night of one that takes no date. Keeping only those with recorded writes would repeat the writes that we cannot see.

**Cost.** A nightly program that takes no date is refused after a night in which any job failed and was left so. A successful `run` of programs makes one more transaction. The job's record has new fields. A program that completed under an older release has no origin, and runs anew.
