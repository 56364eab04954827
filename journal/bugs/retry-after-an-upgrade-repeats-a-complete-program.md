# The retry of an earlier release's night ran a complete program again

**Found by** the testing of the operator's tools.

**How it showed.** Under 0.3.0 a program that needed an SQL job completed, and another job failed. After the upgrade, the retry ran the program again, and it sent its invoices twice.

**Cause.** An old record does not say which outputs the program had, and `KeptProgram` took unknown for changed.

**Fix.** `NightSubmitter` fills those in before the retry replaces the needed jobs' records, if all of them are complete in the program's own night.
That alone is not enough, because a new release may give the same rows in other bytes. So a run records its `generation`, and a complete program of an earlier one is either kept or refused with `--keep` on offer, even if Carpool saw no write of it.

**Tests.** `EarlierReleasesJobsTest.anOldProgramIsKeptWhileTheOutputThatItNeedsIsUnchanged` and `anOldProgramIsNotRunAgainUnaskedIfTheOutputThatItNeedsDiffers`. The first was seen to fail without the fix.

**Cost.** A job's record has one more field. A night that straddles an upgrade may need `--keep` or `--forget-writes` once.
