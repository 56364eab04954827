# A load left out the files that a streaming query's log does not name

**Found by:** testing of suspected losses.

**How it showed.** The append of a copy of a stream's folder added nothing, and a batch job's file in such a folder was left out.

**Cause.** Spark listed the files from `_spark_metadata`, and the loader took that list unchecked.

**Fix.** The loader's own listing decides. The log is only compared with it, by names and sizes, so a copy loads. Any difference is refused.

**Test.** `ListedValuesTest.aStreamsFolderMustHaveExactlyTheFilesOfItsLog`. It was seen to fail on the code of 0.4.0, where the append of the folder's copy added no row.

**Cost.** A folder with the remains of a failed task, or in which a batch is being written, is refused. Those files cannot be told from a batch job's.
