# A program that ran for its lost output was told that another change was done

**Found by** reading the limits that earlier fixes had recorded. No release had it.

**How it showed.** A program had truncated one partition. Its replay could truncate another, or drop the table, and the statement returned without doing so.

**Cause.** The replay compared a write's rows with the complete run's, but only counted other changes.

**Fix.** The complete run records a digest of each change: its kind, and the partitions or the new name that it gives. A replay is refused any change that the run did not make as often.

**Test.** `LostOutputTest.norMayItMakeAnotherChangeInPlaceOfOneThatItHadMade`. It was seen to fail without the fix.

**Cost.** About 20 bytes in the job's record for each change. The lost output of a program that changed tables under an earlier release is not made again.
