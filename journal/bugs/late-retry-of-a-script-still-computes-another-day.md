# A script's retry after midnight still computed another day, in five common forms

**How it showed.** A script failed before midnight and was retried after it. It computed the new day and exited with 0 if it took the date of a `now()` from a `WITH` clause, a view or a variable, wrote `DATE 'yesterday'`, or read the clock within `IDENTIFIER`.

**Found by.** A tester of the first fix of [a retry after midnight](resumed-script-reads-the-clock-anew.md).

**Cause.** That fix refused a statement that computed with the clock. It let a bare `now()` pass as a stamp, whatever later computed with that column. The last two forms are constants by the time that the statement is analysed.

**Fix.** Such statements were at first refused on a later date. Now [a retry sees its first attempt's time](retried-script-sees-a-later-time-of-day.md), and that page has the cost.

**Test.** `InterruptedWriteTest.aRetryAfterMidnightSeesTheTimeOfTheInterruptedStatement`. It was seen to fail without the fix.
