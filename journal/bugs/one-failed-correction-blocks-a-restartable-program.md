# After one retry had failed before writing, a complete restartable program was refused

**Found by** the testing of [an earlier fix](failed-retry-lets-a-complete-program-overwrite-later-rows.md), which caused it.

**How it showed.** A restartable program completed, and a corrected version failed on a typo under the same id. Every further retry was refused, although nobody had touched its table.

**Cause.** Only the complete run's own record could show that its tables were as it had left them, and the failed retry had replaced that record.

**Fix.** A retry that finds the tables unchanged remembers a digest of their segments with the complete run. Later retries compare that.

**Test.** `RunIdTest.aCorrectionThatFailsBeforeItWritesDoesNotHoldUpTheNext`.

**Cost.** A remembered run has one more field.
