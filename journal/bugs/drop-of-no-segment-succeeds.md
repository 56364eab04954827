# `drop --segment ,` succeeded and dropped nothing

**Found by** testing of the operator's tools.

**How it showed.** A script that joins two empty variables gives `--segment ,`. The command exited with 0.

**Cause.** Splitting a comma gives no ids at all, so the check of each id never ran.

**Fix.** An empty list is refused.

**Test.** `DropCommandTest.anEmptyListOfSegmentsIsRefused`. It was seen to fail without the fix.

**Cost.** None.
