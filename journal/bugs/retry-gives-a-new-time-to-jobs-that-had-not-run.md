# A retry gave the present time to the jobs that its first attempt had not planned

**Found by** the testing of the operator's tools.

**How it showed.** A job waited for one that failed. In the retry it read the real clock, so after midnight one night had two values of `current_date()`.

**Cause.** A job got its clock only when it was planned.

**Fix.** Such a job gets the time at which the first attempt was submitted.

**Test.** `RetriesTest.aJobThatTheFirstAttemptNeverCameToHasThatAttemptsTime`. It was seen to fail without the fix.

**Cost.** One more read of the journal for such a job. The time comes from the client's clock, as `${today}` does.
