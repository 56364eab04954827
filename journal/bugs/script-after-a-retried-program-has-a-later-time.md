# A script that follows a program of a retry has a later time

**Found by** reading the code, for [the fix that causes it](retried-script-misses-the-rows-of-the-program-it-needs.md). Release 0.4.0 gave every retried script the real clock.

**How it shows.** A program completes only in a retry. In the script that needs it, "the last hour" ends in the retry, as if the program had taken that long.

**Cause.** Such a script reads the real clock, as the program did.

**What was tried before.**

- The script had the first attempt's time. It then missed the program's rows, so that was undone. [Plain SQL has that half of the problem](sql-in-a-retry-misses-the-stamps-of-its-program.md), and that page says why no one time serves both.
- On a later date, `RunDate` refuses a statement that computes with the clock. It [now also sees](script-after-a-retried-program-computes-today-through-a-default.md) `range`, dynamic SQL and a date column's default.
  It misses the word `DEFAULT` in `VALUES`, a default of another type, a stored view in dynamic SQL, and a stamp that is saved and read back.

**Fix.** The program gets the first attempt's time too: see [one clock for a retry](../retry-clock.md), which also has the cost and the limits.

**Test.** `InterruptedWriteTest.aScriptThatFollowsAProgramOfARetryHasTheFirstAttemptsTime`. It was seen to fail when the script was given the real clock.
