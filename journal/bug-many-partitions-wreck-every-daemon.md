# Open: One job with many partitions runs every daemon out of memory, and takes ZooKeeper and the pool down

**How it shows.** On four small nodes, a query with two `GROUP BY`s over a million rows runs with `spark.sql.shuffle.partitions=20000`. Within two minutes all four daemons, three of them keepers, throw `OutOfMemoryError`. They stay alive with dead threads. In one run the job never ended, and five minutes later ZooKeeper still did not answer. In another the job could be cancelled, but no driver was ready afterwards and `carpool up` hung. Only `down` and `up` cured that. With 2,000 partitions the job completes. Larger heaps only move the threshold.

**Cause.** A daemon keeps 32 bytes for each piece, even an empty one, and far more while it fetches: `BundleFetcher.verify` and `Inbox.admit` in core/shuffle/src/main/java/carpool/shuffle/worker. A later stage has inputs times shares of them, here 25 million, and nothing bounds that. `Jvm.daemon` in node/src/main/java/carpool/node/Jvm.java lacks `ExitOnOutOfMemoryError`.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** About 20,000 partitions on small nodes run the daemons out of memory, and the pool needs a restart. Leave the number to the pool.

**Test.** `known-bugs/run many-partitions-wreck-every-daemon` is expected to fail. [Its folder](../known-bugs/many-partitions-wreck-every-daemon/README.md) has the full description.
