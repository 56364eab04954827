# Open: The files that a jar's task gives to `deleteOnExit` are not deleted

**Found by** the testing of what one job leaves for another.

**How it shows.** A task marks a scratch folder or a lock file with `deleteOnExit`. It is still there when the job is complete, and stays.

**Cause.** Executors do not exit with a job. Hadoop's marks were once acted on at some later time, which [deleted a later job's files](delete-on-exit-deletes-a-later-jobs-files.md), so they are now dropped.

**What a fix needs.** Both kinds of mark must be acted on where the tasks' shutdown hooks run, before the job ends. That has not been tried.

**State.** Open, with [a script](../../known-bugs/files-that-a-task-marks-for-deletion-remain/README.md).
