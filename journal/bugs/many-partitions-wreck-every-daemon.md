# One job with many partitions ran every daemon out of memory

**How it showed.** With `spark.sql.shuffle.partitions=20000` on four small nodes, all daemons threw `OutOfMemoryError` and stayed alive with dead threads. ZooKeeper stopped answering.

**Cause.** A daemon keeps 32 bytes or more for each piece, even an empty one, and a stage has its inputs times its shares of them. Nothing bounded that. Fetching, listing, scrubbing and recovering a stage each took several times as much again.

**Fix.** Daemons tell the driver how much heap they have for pieces: 60% of what their buffer leaves, as the planner assumes. A stage that could not fit fails before it maps anything, and says what to change (`PieceForecast`).
That covers every way to ask for partitions. Each daemon also counts the pieces of all the stages that it holds, and refuses more as it does when its disk is full (`PieceBudget`). Small stages have some room beyond that, so large ones cannot stop them.
Fetched bundles are admitted in batches, and the inbox's log is written and read an entry at a time. A daemon that runs out of heap all the same now exits.

**Tests.** `MemoryTest.aStageWhosePiecesCouldNotFitADaemonFailsBeforeAnyMapRuns` and `PieceBudgetTest`.

**Cost.** `Pong` has a new field. A stage that would have taken between 60% and all of a daemon's heap is now refused. Stock Spark runs such a job, and Carpool does not: empty pieces still take memory.
