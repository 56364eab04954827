# Open: A checkpoint does not free the stages before it

**How it shows.** An iterative program checkpoints at each step, and drops the step before. The nodes still hold every step's rows until the program ends.

**Cause.** A checkpoint is a stage's map outputs, of which there may be one copy. It is made again from the stages before it if a node is lost, so it keeps them all (`Shipped.earlier`).

**State.** Open. Letting go of them would make one node's loss fail the program. A checkpoint would first have to be stored twice, as a table is.

**For users.** Every few steps, save the rows as a table and read that.

**Test.** `known-bugs/run checkpoints-do-not-free-earlier-stages` is expected to fail.
