# A retried program that logged the time missed the rows that had just been stamped

**Found by** the testing of PySpark programs, jars and notebooks.

**How it showed.** One program stamped 100 rows, and the next counted those of the last 90 seconds. In a retry it counted none if its code had `time.time()`.

**Cause.** The clock was chosen for each program alone. The first got the first attempt's time, and the second the real one.

**Fix.** [One clock for all the jobs that `needs` connect](../retry-clock.md), which is the real one if a program among them has yet to run.

**Tests.** `RetryClockTest.aProgramThatHasYetToRunGivesTheRealTimeToAllTheJobsThatNeedsConnect`.

**Cost.** "The last hour" ends in the retry, as on Spark. After midnight a retry may need `--clock`.
