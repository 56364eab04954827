# With one of S3A's committers, a speculative copy cut a saved file short

**Found by** testing of what the code assumes about outside systems.

**How it showed.** A CSV save of 500,000 rows with `fs.s3a.committer.name=magic` completed with 440,000 of them. A task that threw in mid-file failed the save, since its next attempt found the file there.

**Cause.** Spark gives each attempt a folder of its own only if the committer is a `FileOutputCommitter`. With S3A's committers, and with the manifest committer that Hadoop gives Azure and Google by default, all attempts wrote to one name. The copy that was stopped closed its stream last. The commit counted files, and did not look at their lengths.

**Fix.** Each attempt writes to a folder with a random name, whatever the committer, and reports the lengths of its files. The commit compares them under its lock. An RDD's save overrules Hadoop's choice of committer, and is checked in the same way. See [checked-saves.md](../checked-saves.md).

**Test.** `ReportedAttemptsProtocolTest`, `StagedCommitProtocolTest.aFileThatIsShorterThanItsTaskReportedFailsTheSave`, `ObjectStoreTest.aSaveIsWholeWithEachCommitter`, and on HDFS `DirectSavesTest.hdfsIsTrustedOnlyWithTwoReplicas`.

**Cost.** Each task lists its own folders once. A save that names one of S3A's committers has its files copied within the store, as any other save has.

**Limits.** No real store of Azure's or Google's was tried, but only their committer on other file systems.
