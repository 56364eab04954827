# A sync kept the old rows of a day that was rewritten as a file of no bytes

**Found by** testing of the operator's tools.

**How it showed.** The sync said "nothing to sync", and listed the day as not in the source.

**Cause.** Spark's listing leaves out empty files, so the day seemed to be gone, and such a day stays without `--delete`.

**Fix.** A partition of the table whose folder has only empty files, one of them named like the source's data, counts as the source's, and is replaced by no rows. The first attempt ignored the name, and [lost archived days](sync-deletes-an-archived-day-that-has-an-empty-marker-file.md). A source with no rows at all is still refused.

**Test.** `OddFoldersTest.aDayThatIsRewrittenWithNoBytesLosesItsRows`, which fails on 0.6.0.

**Cost.** A sync that meets a writer's first, empty file empties that day until the next sync.
