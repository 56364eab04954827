# After `up --accept-catalog`, the pool ran a complete program again

**Found by** testing the operator's backups.

**How it showed.** The keepers' folders were backed up while a program was queued. The program then appended a row to a path outside the pool. Once the backup had been restored and accepted, the pool started the program by itself, and the path had the row twice.

**Cause.** The backup lists the program as never started. The nodes knew that this catalog was older than their own, but did nothing about its jobs.

**Fix.** A node that accepts a catalog which lacks one of its stamps first fails all unfinished programs and scripts, with a message that says why. It does so before it raises its stamp, so a crash in between repeats the step.

**Not covered.** The catalog cannot know what they wrote, so a `run` by the operator starts them again. Nodes that saw nothing after the backup needed [a second fix](accepted-backup-repeats-a-program-on-nodes-that-went-back-too.md).

**Test.** `WrongCatalogTest.theProgramsThatAnAcceptedBackupListsAsUnfinishedAreNotRun`, which was seen to fail without the fix.

**Cost.** Restartable programs fail too. So do programs that were submitted before the last machine had accepted the catalog.
