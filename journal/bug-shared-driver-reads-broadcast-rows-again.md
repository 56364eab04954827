# Open: With a shared driver, a broadcast join's shuffle sends over twice its computed load, however large it is

**How it shows.** On eight nodes with `--share-executors`, join a table of 200,000 rows. As a merge join, the job sends 1.03 times its computed load. As a broadcast join it computes 2.9 MB and sends 6.3, with no fault, no repair and no warning. On 40 nodes, a `NOT IN` with no hint sent 4.3 MB for 2.1. The machine's load plays no part.

**Cause.** A crew's driver has no node of its own, so `PartitionAssignment.choose` (core/shuffle/src/main/java/carpool/shuffle/coordinator/) sends the one partition to some node. `Fetch.through` (spark/src/main/scala/carpool/spark/driver/Fetch.scala) then brings all of it across the link again, by `Shuffle.read`. That is metered as control traffic, and is not in the computed load. `StageReport.fixedCostWarning` passes over uncoded stages.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** With `--share-executors`, a broadcast join sends over twice its load. Use the hint `MERGE`.

**Test.** `known-bugs/run shared-driver-reads-broadcast-rows-again` is expected to fail. [Its folder](../known-bugs/shared-driver-reads-broadcast-rows-again/README.md) has the full description.
