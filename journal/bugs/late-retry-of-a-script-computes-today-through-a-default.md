# A script's retry computed another day through a column's default, dynamic SQL or `range`

**Found by** the testing of nights and their retries.

**How it showed.** After midnight, a retried script completed with the new date if it read `current_date()` in one of those ways.

**Cause.** The check that refused such a retry looked at the analysed plan, which no longer shows them.

**Fix and cost.** Those of [retried-script-sees-a-later-time-of-day](retried-script-sees-a-later-time-of-day.md).

**Test.** `InterruptedWriteTest.aRetryAfterMidnightSeesTheTimeOfTheInterruptedStatement` has all three. It was seen to fail without the fix.
