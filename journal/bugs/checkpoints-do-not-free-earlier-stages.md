# Open: A checkpoint does not free the stages before it

**How it shows.** An iterative program checkpoints at each step, and drops the step before. The nodes still hold every step's rows until the program ends.

**Found by.** A developer, while looking for hangs and needless failures.

**Cause.** A checkpoint is a stage's map outputs, of which there may be one copy. It is made again from the stages before it if a node is lost, so it keeps them all (`Shipped.earlier`).

**State.** Open. Two attempts failed:

- Cutting a finished checkpoint's link to the stages before it freed nothing: 24 MB after two steps, and 60 MB after five. A PySpark RDD refers to the one before it, and a checkpoint outlasts `unpersist`.
- Letting `unpersist` drop a checkpoint as well made the program fail when a node was killed, with "the stage was cancelled". The same program completed without the change.

So a checkpoint would first have to be stored twice, as a table is. The script once measured nothing, because PySpark pipelined each step past a checkpoint that was not cached. Now it shows 16 MB after two steps, and 64 MB after eight.

**For users.** Every few steps, save the rows as a table and read that.

**For 0.5.0.** There was no time for another attempt, because losses and wrong answers came first.

**Test.** `known-bugs/run checkpoints-do-not-free-earlier-stages` is expected to fail.
