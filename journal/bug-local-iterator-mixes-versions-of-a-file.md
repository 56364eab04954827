# Open: `toLocalIterator` can double and lose rows if one of its files changes meanwhile

**How it shows.** A program reads an uncached frame of files with `toLocalIterator`, and one file changes before the end. Rows of the other files then come twice or not at all. By the code, the same holds between the rounds of `df.rdd.take`.

**Found by.** A developer, while fixing [partly read caches](bug-partly-read-cache-doubles-and-loses-rows.md).

**Cause.** Each partition is an action of its own. The earlier ones read the pool's copy of the files, and the later ones Spark's own splits (`ChangedFiles`), which have their rows in other partitions.

**State.** Open, and not tried. `Shipper.OneVersionOfFiles` would serve, but nothing yet tells it which actions belong to one iterator.

**For users.** Cache the frame first, or leave its files alone until the loop has ended.

**Test.** `known-bugs/run local-iterator-mixes-versions-of-a-file` is expected to fail.
