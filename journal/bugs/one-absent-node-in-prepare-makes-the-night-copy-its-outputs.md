# One node that was away for a moment in `prepare` made the night copy all its large outputs

**How it showed.** One executor of four was killed during `prepare`, and started again by itself. The night then sent 26 MB, which was its whole output, in place of 0.4 MB.

**Found by.** Testing of the limits.

**Cause.** If any owner was unavailable as the shuffle ended, no partition got a replica writer, so all runs lay on one node.

**Fix.** `ShareWriters.usual` chooses the writers as if every owner were there, and replaces only those that are away. In the same case the night sent 6.6 MB, which is the absent owner's quarter. The preparation sent 16.8 MB in place of 12.9.

**Not done.** Nothing makes the missing second copy of the absent owner's runs before the night.

**Test.** `ShareWritersTest.anOwnerThatIsAwayChangesOnlyThePartitionsThatItWouldHaveWritten`, which was seen to fail with the old rule.

**Cost.** Such a preparation now sends the rows to their second writers, as an undisturbed one does.
