# After an accepted backup, a script resumed where the backup was

**Found by** the testing of suspected losses and wrong answers.

**How it showed.** A script was backed up in its third statement of five, and then completed. After the restore, its retry ran the last two inserts again.

**Cause.** The acceptance kept the script's progress, so the retry took it for a script that had stopped halfway.

**Fix.** As [for a program](retry-after-an-accepted-backup-repeats-a-complete-program.md). The script's progress is dropped, so it is either redone from its first statement or declared done.

**Tests.** `AcceptedBackupTest.aScriptIsNotResumed`.

**Cost.** After `--accept-catalog`, each incomplete program needs one of those options.
