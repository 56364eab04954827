# A script's retry after a failed `--again` had the date of another attempt

**Found by** reading the code, in the testing of the operator's tools. No release had it.

**How it showed.** It was not seen on a pool. A script ran with `--again` on a later date, and failed. Its retry got the very first attempt's clock, although the finished statements had seen the later one.

**Cause.** [The fix for SQL jobs](retry-after-again-has-a-third-time.md) left out all programs, and a script counts as one.

**Fix.** [`--again` keeps its run's clock](again-on-a-later-date-mixes-two-days.md), so all attempts have one date.

**Test.** `ScriptRetryTest.aFailedAgainAndItsRetriesAllHaveTheRunsClock`. It was seen to fail without the fix.

**Cost.** None beyond that fix's.
