# A changed restartable program ran again over a path that somebody had corrected

**Found by** reading the code, for [the same bug of tables](retry-reruns-a-complete-program-over-a-correction.md).

**How it showed.** A restartable program overwrote a folder and completed. Somebody added a correction there, and the program was edited. The retry ran it again, the correction was gone, and the command exited with 0.

**Cause.** `RetryRules` looked for later writes only in the pool's tables, and took any other target to be unchanged.

**Fix.** If a complete program has written anywhere else, a retry repeats it only with `--forget-writes`. That holds for an edit, for a needed output that has changed, and for `--again`.

**Not chosen.** A record of each path's files would spare some refusals. But the client that decides may not reach those paths, and a database has no such record.

**Tests.** `RunIdTest.anEditedRestartableProgramRunsAgainOverAPathOnlyOnRequest` and `RunIdTest.aRestartableProgramWhoseInputHasChangedRunsAgainOverAPathOnlyOnRequest`. They were seen to fail without the fix.

**Cost.** Such a retry waits for `--keep`, `--forget-writes` or a new id, even if nobody has touched the path.

**Limits.** A command without a run id is new work, and runs the program. So does the retry of a program that had not completed, and of one whose writes Carpool cannot see.
