# A retried program whose SQL was in a file missed the rows of the program that it needed

**Found by** the testing of PySpark programs, jars and notebooks.

**How it showed.** A program with the real time stamped 100 rows. The next ran a shipped file that counted the last hour's, and got 0.

**Cause.** The second program was to be refused if its text read the clock, and the file was not searched. So it ran with the first attempt's time.

**Fix.** [One clock for all the jobs that `needs` connect](../retry-clock.md), which is the real one if a program among them has yet to run. A program's queries are judged by their plans, and no longer by its text.

**Tests.** `RetriesTest.onALaterDateAQueryComputesWithTheClockOnlyOnceTheUserHasChosenOne`, whose program puts its query together as it runs, and `RetryClockTest.aProgramThatHasYetToRunGivesTheRealTimeToAllTheJobsThatNeedsConnect`.

**Cost.** "The last hour" ends in the retry, as on Spark. After midnight a retry may need `--clock`.
