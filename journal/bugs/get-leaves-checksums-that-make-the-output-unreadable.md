# `get` left checksums that made the output unreadable

**How it showed.** After a `get` over an output of Hadoop's, Spark and `load` failed on it with a checksum error.

**Cause.** `.part-00000.crc` was taken for a file of the user's.

**Fix.** A checksum file goes in the same step as the file that it belongs to.

**Test.** `OutputFolderTest.withoutAListOnlyExactNamesAndTheirChecksumsAreReplaced`.

**Cost.** None.
