# After an accepted backup, a retry ran a complete program again

**Found by** the testing of the operator's tools and the store.

**How it showed.** A program was queued when the pool was backed up, and then completed. After the restore, the same command appended its row a second time.

**Cause.** The acceptance put its warning only into the job's error. The record listed no write, so the retry started the program.

**Fix.** Accepting a catalog adds a write of unknown target to each program that it does not list as complete, and drops a script's progress. That includes programs which had failed, since they may have been retried after the backup.
A new row of `RetryTable` refuses such a job, even a restartable one, until `--redo` or `--done`. A run that began wholly after the backup is unknown, and still counts as new work.

**Tests.** `AcceptedBackupTest` and `RetryHistoriesTest`.

**Cost.** After `--accept-catalog`, each incomplete program needs one of those options.
