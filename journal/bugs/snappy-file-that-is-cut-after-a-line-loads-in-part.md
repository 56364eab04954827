# An LZ4 or Snappy file that was cut after a block and a line loaded in part

**Found by** a review of the limits that the guides state.

**Fix.** No reader can load every whole file and refuse every cut one. So `WholeFiles` loads these formats only beside a `_SUCCESS` file, or after [a promise](../trusted-sources.md) that the table keeps. Spark and MapReduce leave such a file. It does not show that a later copy was whole, but a copy that stops exactly where both a block and a line end is far less likely than a writer that is killed there.

**Test.** `TrustedSourceTest.aFileWithoutAnEndMarkNeedsEvidenceThatItIsWhole`.

**Why.** Each block's declared lengths are checked, but they say nothing of the blocks after it. So the cut file has exactly the bytes that Hadoop writes for the shorter text. `CutFilesTest` shows both halves of that: it cuts a file of each kind at every byte, and only those cuts are read that equal a file which a writer has finished.

| Format | Cuts that no reader can tell from a whole file |
|---|---|
| LZ4 and Snappy in Hadoop's blocks, Snappy in frames | After any block. `load` [refuses those within a line](cut-lz4-or-snappy-file-loads-in-part.md), unless `wholeText` makes the file one value |
| gzip, deflate, bzip2, zstd, LZ4 in frames | None in a file of one stream. In a file of several, as from `pbzip2`, `pzstd` or `cat`, those between two streams |
| Not compressed | Any, unless the rest is a malformed record |

**What the search did find.** Other cuts loaded in part, and are now refused: [within a frame](cut-zstd-or-framed-file-loads-in-part.md), and [before the first byte](compressed-file-that-is-cut-to-nothing-loads-as-no-rows.md).

**Not chosen.** A killed writer's last block is usually full, but so is that of some whole files, and a writer may end a block early. `bgzip` ends a file with an empty stream, which gzip does not require and `load` does not look for.
