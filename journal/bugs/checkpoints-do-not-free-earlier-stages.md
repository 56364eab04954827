# A checkpoint did not free the stages before it

**How it showed.** An iterative program checkpointed at each step, and dropped the step before. The nodes could not give up any step's rows until the program ended, so a long loop filled the disks.

**Found by.** A developer, while looking for hangs and needless failures.

**Cause.** A checkpoint is a stage's map outputs, of which there may be one copy. It is made again from the stages before it if a node is lost, so it kept them all in use.

**Attempts that failed.**

- Cutting a finished checkpoint's link to the stages before it freed nothing by itself. A PySpark RDD refers to the one before it, and a checkpoint outlasts `unpersist`.
- Letting `unpersist` drop a checkpoint as well made the program fail when a node was killed, with "the stage was cancelled". The driver had released the stages that it needed.

**Fix.** The driver keeps those stages, and only lets the nodes evict their rows. The program cuts the link, and the driver demotes a stage that the program has forgotten while another still reads it (`StageHolds`). It also demotes a local checkpoint that is unpersisted. Evicted rows are made again as lost ones are, and must have their accepted checksums.

The rows are not deleted at once, because a restart reuses them (P5). So the bug's script, which measured the bytes on roomy disks, gave way to a test on small ones.

**Test.** `UnusedStagesTest.aLoopThatCheckpointsCanWriteMoreThanTheDisksHold`, which fails if no stage is evictable. By hand, loops over an RDD and a DataFrame had their earlier stages evicted and then lost a node, and both gave the right rows.

**Cost.** After an eviction, the loss of a node repeats the whole loop, where it repeated only that node's part. A loop that is not deterministic then fails, as it does when it loses any rows. As in Spark, a shuffle is freed only once it is garbage, and PySpark keeps the shuffles and the reliable checkpoints of a chain of RDDs alive.
