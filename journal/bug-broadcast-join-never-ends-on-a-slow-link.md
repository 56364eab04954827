# Open: On a congested link a broadcast is cut off every 4 s and begun again, so its job makes no progress

**How it shows.** Eight nodes share 12 Mbit/s. A join with a table of 6.3 MB completes in 5 s with a `MERGE` hint. With `BROADCAST` it needs 34 s of the link, but had not ended after 400 s. Tasks fail with "Failed to get broadcast_12_piece0", healthy nodes are benched, and the retries keep the link full. Six nodes on 30 Mbit/s met the same timeouts, but got through. It begins wherever a flow gets under about 8 Mbit/s, as it may while other jobs shuffle.

**Cause.** `Settings.Cluster` in spark/src/main/scala/carpool/spark/Settings.scala sets `spark.shuffle.io.connectionTimeout` to 4 s, with no retries. Spark counts a connection as quiet until a *whole* message has come, and a broadcast's piece is 4 MiB. So a transfer that is making progress is dropped, with all its bytes. All nodes fetch at once, outside `TransferLimiter`.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** A broadcast join may never end on a very slow link. Use the hint `MERGE`.

**Test.** `known-bugs/run broadcast-join-never-ends-on-a-slow-link` is expected to fail. [Its folder](../known-bugs/broadcast-join-never-ends-on-a-slow-link/README.md) has the full description.
