# After `--again`, a retry had a third time

**Found by** the testing of the operator's tools.

**How it showed.** A job with `now()` ran under one id, then with `--again`, and then plainly. The last command replaced the complete output with one of the present time.

**Cause.** `--again` replaced the job's clock, while the next retry looked only for the very first attempt's.

**Fix.** A retry takes the latest clock of any night of its run, and that night's seeds. It is the same change as for [a forgotten night](retry-of-a-forgotten-night-computes-another-day.md). Since [a later fix](again-on-a-later-date-mixes-two-days.md), `--again` itself keeps the run's clock.

**Test.** `RunIdTest.aRunKeepsItsClockWithAgainAndAfterIt`. It was seen to fail without the fix.

**Cost.** None beyond that change's.
