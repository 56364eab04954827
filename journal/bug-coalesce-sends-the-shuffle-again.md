# Open: A job that coalesces its partitions sends nine times its computed load, with no failure

**How it shows.** On 40 nodes at r=4, a `GROUP BY` sends 5.9 MB. Add `/*+ COALESCE(4) */`, to get fewer files. The computed load is still 5.6 MB, but 52.2 MB are shuffled, and the kernel counts 56. Of those, 46.3 MB are pulls, four times all the stage's rows. Headers, acknowledgements and calls are under 1 MB, and nothing is repaired. `auto` does the same. On four nodes, `COALESCE(1)` at r=3 gives 3.3x. The machine's load plays no part.

**Cause.** `PartitionAssignment.choose` (core/shuffle/src/main/java/carpool/shuffle/coordinator/PartitionAssignment.java) deals partitions to all nodes, whoever will read them. Each coalesced task then runs on one node, and `SparkWork.supply` (spark/src/main/scala/carpool/spark/driver/SparkWork.scala) pulls its partitions again, uncoded. It pulls whole shares, and a share's partitions belong to all four tasks, so each fetches nearly everything. `Deliveries.deliver` adds nothing to the computed load.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** `COALESCE` after a shuffle sends its rows again, up to nine times the load. Set the number of partitions instead.

**Test.** `known-bugs/run coalesce-sends-the-shuffle-again` is expected to fail. [Its folder](../known-bugs/coalesce-sends-the-shuffle-again/README.md) has the full description.
