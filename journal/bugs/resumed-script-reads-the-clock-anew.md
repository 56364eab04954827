# A script's retry after midnight computed another day

**Found by** the testing of the operator's tools.

**How it showed.** A resumed script saw the time of its retry. After midnight, its finished statements would have filled one day, and the others another.

**Cause.** A script gives each statement to Spark, which reads the real clock.

**Fix.** Such statements were at first refused on a later date. Now [a retry sees its first attempt's time](retried-script-sees-a-later-time-of-day.md), and that page has the cost.

**Test.** `InterruptedWriteTest.aRetryAfterMidnightSeesTheTimeOfTheInterruptedStatement`. It was seen to fail without the fix.
