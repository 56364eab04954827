# A retried stream stamped its rows after the time of the jobs that needed it

**Found by** the testing of PySpark programs, jars and notebooks.

**How it showed.** A stream added `current_timestamp()` to 100 rows. In a retry, the SQL job after it counted none of them in the last hour.

**Cause.** A stream takes each batch's time from its trigger's clock, which the patches did not reach.

**Fix.** [One clock for all the jobs that `needs` connect](../retry-clock.md), which is the real one if a program among them has yet to run. Under `--clock run`, `SparkClock` also puts the run's time into each batch's plan. A batch that is repeated from the checkpoint keeps an earlier time.

**Tests.** `RetriesTest.aStreamStampsItsRowsWithTheClockOfItsRetry`.

**Cost.** "The last hour" ends in the retry, as on Spark. After midnight a retry may need `--clock`.
