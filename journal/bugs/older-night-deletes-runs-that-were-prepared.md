# A night on an older snapshot deleted the runs that `prepare` had made since

**Found by** the testing of SQL jobs and their retries.

**How it showed.** A day was appended and prepared while a job of an earlier night still waited. Once that job had run, only 12 of the table's 14 chunks were kept, and the new day was shuffled again.

**Cause.** A stage deleted the runs of any chunk that its own snapshot lacked, as if that chunk had left the table.

**Fix.** It deletes them only if the latest table lacks the chunk too.

**Test.** `BetweenNightsTest.aNightOnAnOlderSnapshotLeavesTheRunsOfLaterChunks`.
The test was seen to fail with the fix undone.

**Cost.** A stage that finds such runs reads its table from the catalog once more.
