# `toLocalIterator` doubled and lost rows if one of its files changed meanwhile

**How it showed.** A program read an uncached frame of files with `toLocalIterator`, and one file changed before the end. Rows of the other files then came twice or not at all. The same held between the rounds of `df.rdd.take`.

**Found by.** A developer, while fixing [partly read caches](partly-read-cache-doubles-and-loses-rows.md).

**Cause.** Each partition is an action of its own. The earlier ones read the pool's copy of the files, and the later ones Spark's own splits (`ChangedFiles`), which have their rows in other partitions.

**Fix.** An action that goes on at the partition where the last one of its RDD or its thread ended reads the same version of the files (`PartialReads`). Each iterator gets an RDD of its own, so that other actions in its loop do not disturb it.

**Test.** `files.py` in `StockProgramsTest`.

**Cost.** The rest of an iterator does not see a change to its files, where Spark's may.
