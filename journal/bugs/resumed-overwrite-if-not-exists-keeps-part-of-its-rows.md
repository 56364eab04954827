# A resumed `INSERT OVERWRITE ... IF NOT EXISTS` kept only part of its rows

**Found by** the testing of this release's fixes. No release had it.

**How it showed.** The script was killed while Hive moved its files into a partition on S3. It was resumed and exited with 0, and the partition had 10 of its 60 rows.

**Cause.** [Another fix](repeat-doubles-an-append-to-a-new-partition.md) registered the half-filled partition, so the repeat did nothing.

**Fix.** An overwrite's partitions are registered only after `--skip`.

**Test.** `InterruptedWriteTest.anOverwriteThatMovedOnlySomeFilesIsRepeatedInFull`. It was seen to fail without the fix.

**Cost.** None.
