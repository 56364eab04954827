# A new night took the date of another night with the same run id

**Found by** the testing of [the fix for retries after midnight](retry-after-midnight-computes-another-day.md), which caused it.

**How it showed.** `billing/night.toml` ran with `--run-id 41` on Monday. On Tuesday `sales/night.toml` ran for the first time with that id, and computed Monday's date. A retry from a renamed copy of its file did not get its date at all.

**Cause.** A run was known by its id and its file's name.

**Fix.** It is known by its id and a job in common, as in the other rules for retries.

**Test.** `RunIdTest.aRetryOnALaterDayHasTheDateOfItsFirstAttempt`. It was seen to fail without the fix.

**Cost.** The journal keeps the names of each run's jobs with its date.
