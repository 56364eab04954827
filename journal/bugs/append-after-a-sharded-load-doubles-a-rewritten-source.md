# After a load in shards, an append doubled a source that was rewritten

**Found by:** testing of loads and tables.

**How it showed.** A table was loaded in two shards. Its source was made anew with other file names, and `load --append` added every row again.

**Cause.** A folder was known by its host, the shard's index and its path, or by its inode. A new folder matched neither, so the lost files seemed to be another depot's. A client with another host name had the same gap.

**Fix.** `RecordedRoots` presumes that the same path is the same folder, whichever shard or host read it. The exception is shown by a load itself: if two shards were each given all of one path and had different files, each machine has its own folder there, and the table records that.

**Test.** `ShardedAppendTest`: `aSourceThatIsMadeAnewAfterALoadInShardsIsNotAddedAgain` and `machinesThatHaveTheirOwnFilesAtOnePathAreOtherSources`. Also `SafeAppendTest.aSourceThatAnotherHostHasReadIsTheSameSource`, and `depots` in `tools/load-sequences`. The first and the third were seen to fail on the code of 0.4.0, which left every row in the table twice. The second passes there, and guards only the exception.

**Tried or rejected.** Without the exception, every nightly append in shards from each machine's own plain folder would be refused. Differing inodes are no evidence, since a folder that is made anew has another too.

**Cost.** A root's record has two more fields. Machines that append their own files from one path without shards need `--confirm-new` for a partition that another has filled. So may the first sharded append to a table of 0.4.0.
