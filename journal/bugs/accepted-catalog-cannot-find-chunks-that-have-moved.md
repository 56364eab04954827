# After `--accept-catalog`, a table could not be read although all its chunks were on the nodes

**How it showed.** The keepers' folders were backed up, two nodes were drained, and the backup was restored. Jobs on a listed table failed, because both listed holders of a chunk had retired.

**Found by.** A tester of the operator's tools.

**Cause.** A repair needs a listed holder that is up. A node kept its unlisted copy, but never offered it.

**Fix.** A node that has an intact copy of a file adds itself to its holders if some of those have retired and fewer than two are left. The usual repair does the rest.

**Test.** `DurabilityTest.aChunkWhoseListedHoldersHaveAllRetiredIsFoundWhereItIs`.

**Cost.** None. The copies are found in the nodes' first reviews, so a job that starts in the first seconds may have to wait for them.
