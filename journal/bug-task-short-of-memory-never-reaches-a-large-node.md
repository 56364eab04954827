# Open: A task that is too large for a small node is retried on small nodes only, and its job fails

**How it shows.** A pod has 18 small nodes and two large ones. A job collects each customer's notes, and two customers have a million. With one partition, a large node does the whole job. With the default partitions, one task runs out of heap on 16 small nodes in turn, each time killing that node's executor. Then the job fails: "failed 16 times, last on small16: OutOfMemoryError". No large node was tried. On 600 nodes the first 80 are small, so a task that outgrows a small or mid pair meets the same end.

**Cause.** `StageInputs.candidates` (spark/src/main/scala/carpool/spark/driver/StageInputs.scala) lists a partition's holders, its heir, and then all nodes by id, which puts small ones first. `InputState.bestOf` (core/shuffle/src/main/java/carpool/shuffle/tasks/InputState.java) takes the first that has not failed it, and `TaskScheduler` stops at 16 failures. `TaskRDD.blame` does not tell a lack of memory from other faults.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** A task that is too large for a small node is retried only on small nodes, and fails. Use more partitions, or a pod of large nodes.

**Test.** `known-bugs/run task-short-of-memory-never-reaches-a-large-node` is expected to fail. [Its folder](../known-bugs/task-short-of-memory-never-reaches-a-large-node/README.md) has the full description.
