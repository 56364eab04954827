# A retried program that ran past midnight stamped a date that its report did not look for

**Found by** the testing of suspected losses and wrong answers.

**How it showed.** A retry began before midnight, and its program stamped `current_date()` after it. The report had the first attempt's date, and counted 0 of 100 rows.

**Cause.** A job could use the date if the program with the real clock had started on the same day. Its end was never looked at.

**Fix.** [One clock for all the jobs that `needs` connect](../retry-clock.md), which is the real one if a program among them has yet to run. The date is compared when each query runs, and one that computes with a changed date is refused until `--clock` is given.

**Tests.** `RetriesTest.onALaterDateAQueryComputesWithTheClockOnlyOnceTheUserHasChosenOne`.

**Cost.** "The last hour" ends in the retry, as on Spark. After midnight a retry may need `--clock`.
