# `--again` under a run's id computed two days at once

**Found by** the testing of nights and their retries. No release had it.

**How it showed.** On Tuesday, `run --run-id monday --again` had Monday as `${today}`, and Tuesday as `current_date()`. By the code, so had a job that was added to a late retry.

**Cause.** The run's date went by its id. Its clock went by each job's name, and `--again` dropped it.

**Fix.** Under the same id, `--again` keeps the run's time and seeds. SQL that a retry adds gets the time of a job that the first attempt never came to.

**Tests.** `RunIdTest.aRunKeepsItsClockWithAgainAndAfterIt` and `aJobThatARetryAddsHasTheFirstAttemptOfItsRun`. Both were seen to fail without the fix.

**Cost.** The present time, or other random values, take another run id or none.
