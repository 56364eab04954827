# A killed `load` went on, and committed later

**How it showed.** After SIGKILL the table was unchanged, so the append was repeated. The first loader was still running, and added the rows again.

**Cause.** A command ended its child only from a shutdown hook, which SIGKILL skips.

**Fix.** A command tells its child the ids of its own processes (`ParentCommand`). The child looks every 50 ms whether they are still its ancestors, and ends if not.
It looks once more just before a load commits, a shard is recorded, or `get` publishes a folder. The extra process that enters a pool's own network does the same.

**Tests.** `ShardedLoadTest.theLoaderOfAKilledCommandStoresNothing`.

**Cost.** None. A commit that is already on its way to ZooKeeper when the command is killed still applies.
