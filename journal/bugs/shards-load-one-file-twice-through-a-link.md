# Two shards loaded one file twice through a link

**How it showed.** Two shards named one folder by different paths. Both succeeded, and the table had every row twice.

**Cause.** Shards' files were compared by their paths, sizes and times.

**Fix.** They are compared by name and digest. In a partition folder, the name is the path from those folders down. Files without rows are not compared. A shard that an earlier release stored is compared in the old way.

**Tests.** `ShardedLoadsTest.filesAreComparedByTheirContentAndNotByTheirPaths` and `LoadedFilesTest.aShardKnowsAFileThroughALinkAndAfterATouch`.

**Cost.** A shard reads each new file once more. Two shards with true copies of a file under one name are refused too.
