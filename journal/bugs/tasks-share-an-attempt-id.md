# A program's tasks shared an attempt id, and a retry had the attempt number 0

**How it showed.** Eight partitions saw three values of `taskAttemptId()`, so ids or file names that were made from it collided. `attemptNumber()` was 0 in a task that was tried again, so code that cleans up after an earlier try did not.

**Found by.** A developer, while comparing programs with stock Spark.

**Cause.** Small inputs share one of Spark's tasks, and had its id. Each retry is a new Spark job.

**Fix.** The driver gives each run of an input an id of its own, and the number of its earlier tasks that failed or were ended. Replicas and speculative copies have the same number as the task that they copy.

**Test.** `odd_actions.py` and `aTaskThatIsTriedAgainCanTell` in `StockProgramsTest`.

**Cost.** None that was seen.
