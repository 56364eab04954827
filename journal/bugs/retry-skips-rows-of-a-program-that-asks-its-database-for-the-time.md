# A retried program that took its watermark from its database skipped rows

**Found by** the testing of suspected losses and wrong answers.

**How it showed.** A program moved its watermark to SQLite's present time, and exported the orders up to `current_timestamp()`. The ten orders that arrived between its two attempts were never exported.

**Cause.** A search of the program's code found no other clock, so Spark's was set back to the first attempt. The database's stayed real.

**Fix.** [One clock for all the jobs that `needs` connect](../retry-clock.md), which is the real one if a program among them has yet to run. The search is deleted.

**Tests.** `RetriesTest.aProgramAndTheJobThatNeedsItHaveTheRealTimeWhateverItsCodeSays`, whose program hides its call of the clock.

**Cost.** "The last hour" ends in the retry, as on Spark. After midnight a retry may need `--clock`.
