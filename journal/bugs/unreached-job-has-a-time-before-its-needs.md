# A job that the first attempt never came to had a time before the jobs that it needs

**Found by** reading the code, for [the fix of a script's clock](retried-script-sees-a-later-time-of-day.md). No release had it.

**How it showed.** It was not seen on a pool. In a retry, `WHERE stamp <= now()` would have missed the rows that a needed job had stamped in the first attempt.

**Cause.** [Such a job got the time of the submission](retry-gives-a-new-time-to-jobs-that-had-not-run.md), which comes before any job's own.

**Fix.** It gets the time at which the jobs that it needs had ended in the first attempt, by the pool's clock.

**Test.** `RunIdTest.aJobThatTheFirstAttemptNeverCameToHasATimeAfterTheJobsThatItNeeds`. It was seen to fail without the fix.

**Cost.** A retry reads those jobs' records. A forgotten night leaves one more number for each needed job.
