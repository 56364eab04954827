# A compressed file that was cut to nothing loaded as no rows

**Found by** loading a file of each compression, cut at each of its bytes.

**How it showed.** A download or a writer failed before its first byte, and left `a.csv.gz` with none. `load` passed over it and exited with 0, so the table lacked its rows, or was replaced by an empty one.

**Cause.** Spark opens no file of length 0. But no such file is whole in any of these formats: for no rows, Spark, Arrow and DuckDB write 4 to 20 bytes.

**Fix.** `Listing` refuses a file of no bytes that has the ending of a codec. An empty plain file loads as before, and programs pass over both, as Spark does.

**Test.** `ExactLoadTest.aCompressedFileThatWasCutToNothingIsRefused`. It was seen to fail without the fix.

**A bug of the fix.** It first asked Hadoop's `CompressionCodecFactory`. The testing of that fix found that any empty file then failed a Parquet load, if the site listed a codec that Carpool lacks. It now compares the endings of Carpool's own codecs.
`ExactLoadTest.anEmptyFileIsListedAlthoughTheSiteNamesAnAbsentCodec` was seen to fail without this repair.

**Cost.** Such a file must be deleted, or left out with a glob, even if it is only a placeholder.
