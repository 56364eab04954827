# A retry had a new clock and new seeds once another run had come between

**Found by** the testing of [the fix for retries after midnight](retry-after-midnight-computes-another-day.md).

**How it showed.** An SQL job ran under the ids `monday`, `tuesday` and `monday`. The retry had the present time, so a filter on `current_date() - 1` computed another day under Monday's id.

**Cause.** Only the job's latest record had its first attempt and its clock, and Tuesday's run had replaced that record.

**Fix.** The history keeps each job's clock, and a retry takes it from there.

**Test.** `RunIdTest.aRetryAfterAnotherRunHasTheClockAndTheSeedsOfItsFirstAttempt`. It was seen to fail without the fix.

**Cost.** A submission with a new run id reads the history, which has the last 100 nights. [Older runs](retry-of-a-forgotten-night-computes-another-day.md) needed a fix of their own.
