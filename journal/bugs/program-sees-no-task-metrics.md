# A program's listeners saw none of its tasks

**How it showed.** A `SparkListener` that added up its tasks' metrics, as one does to log the rows that a job has read, reported 0. The status tracker showed an action as a job with no stages.

**Found by.** A developer, while comparing programs with stock Spark.

**Cause.** The tasks belong to the pool's driver. The program's own Spark context heard only that an action had begun and ended.

**Fix.** Each input's `InputMetrics` go with its map output, as its accumulators do, so they count once. When an action ends, `ShownStage` posts the events of each stage that ran, with one task for each input. They have the rows and bytes read, the rows written, the spills and the times.

**What is left.** [Shuffles, caches and a plan's operators have no metrics](program-sees-no-shuffle-or-plan-metrics.md).

**Test.** `ProgramsWorld.java` in `StockProgramsTest`.

**Cost.** 72 bytes in each map output of a program, and in the driver's memory. The ids of programs' stages have changed, so none of an earlier release is reused.
