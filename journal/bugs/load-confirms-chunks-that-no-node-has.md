# A load confirmed chunks that no node had

**How it showed.** During a long load two nodes lost their disks, one after the other, and were started again. The load succeeded, and every job on the table
failed with "no intact copy".

**Cause.** Nothing repairs a chunk before its commit, and the commit listed the holders as they were at the upload.

**Fix.** `Uploader.lease` precedes the commit of every load, shard, written table and shipped file. It now asks every holder whether it still has its copies
(`ConfirmedCopies`), makes up the copies of any blob that would not survive the loss of a failure domain, and asks again. If a blob has no copy left, the command
fails and the old table stays. Holders that have left the pool are taken off the lists of the blobs that are repaired, and a night's files are submitted with their new holders.
The last shard of a load likewise does not complete it if an earlier shard has lost all copies of a chunk, and names the shards to run again.

**Tests.** `DurabilityTest.aLoadCannotCommitAChunkWhoseHoldersHaveEachLostTheirDisk` and `aLoadMakesUpTheCopiesThatWereLostBeforeItsCommit`,
and `ShardedLoadTest.aLoadIsNotCompletedWithAShardWhoseChunksAreLost`.

**Not chosen.** Asking only the holders that have restarted would miss a disk that fails under a running daemon. Reading every chunk through again would double a load's disk work.

**Cost.** The store has a new request, `LACKING`. A commit takes one more round of calls, of 16 bytes for each copy, and waits up to 30 s for silent holders that it cannot do without.
Chunks are still not repaired while the load runs, so a load that loses all holders of a chunk has to be run again.
