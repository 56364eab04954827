# A file that was replaced during a load gave rows of both versions

**How it showed.** An exporter renamed a new version over a file while `load` read it. The load succeeded, with rows that no one version had held together.

**Cause.** The loader opens a file by its name for each slice and each pass, and compared only the numbers of rows.

**Fix.** `FileVersions` looks at the file before and after every read. Its size and time must be the listing's, and its inode and ctime (in HDFS its id, in an object store its
ETag) must stay the same. Otherwise the load is refused. A program then leaves such files to Spark's own readers.

**Tests.** `CuttingTest.aFileThatIsReplacedByOneWithAsManyRowsIsRefused` and `aFileThatHasGrownSinceItWasListedIsRefused`.

**Cost.** Two status calls for each read of a slice. A file that is still being written, or that gets a new mode or hard link during its load, is now refused.
