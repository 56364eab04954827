# A flipped bit in a window's overflow file gave wrong rows

**How it showed.** A window partition of over 8 MB went to a file. A bit flipped there, and the output had values that were not in the table.

**Cause.** `OverflowFile` writes through Spark's codec, which had no checksums.

**Fix.** [`CheckedCodec`](spark-spills-are-not-verified.md) verifies each record before its rows are used. That matters here, since a reader may stop before the end.

**Test.** `PartitionRowsTest`, with a flipped bit and with a file that is cut short.

**Cost.** That of the codec.

**Since windows read pages,** a partition stays in memory until its task is refused more, and its file is an `EncodedPages`. To strike that file on a pool, we needed 14 million rows in one partition on small nodes,
kept whole by `DISTRIBUTE BY` and with replies off. Six jobs with a flipped bit then gave the right rows or failed.
