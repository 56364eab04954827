# An append doubled a log that was rotated out of a partition

**Found by:** testing of the fixes to loading.

**How it showed.** `live/depot=oslo/log.csv` grew and moved to `archive/depot=oslo`, and a new log began. An append of `archive` added the old rows again.

**Cause.** In a partition, another folder's file counted as present if its name was there.

**Fix.** Its content must be the same too.

**Test.** `SafeAppendTest.soIsOneThatWasRotatedOutOfAPartition`. It was seen to fail without the fix.

**Cost.** While one depot's file is changed and not yet synced, another depot's append to that partition needs `--confirm-new`.
