# A restarted SQL job mapped again after a sample, or after reading the clock through a variable or a literal

**How it showed.** After its driver was killed, a job repeated the stages with `TABLESAMPLE`, `DECLARE cutoff = now()` or `TIMESTAMP 'now'`.

**Cause.** Only the functions of the final query had the night's seeds and clock. Spark's parser draws a sample's seed and reads `'now'` by itself.

**Fix.** The clock is decided before the script runs, and `SeedsAndClock` applies it to the query, variables and cached tables, with `current_time()` and casts of `'now'`, `'today'`, `'yesterday'` and `'tomorrow'`.
Typed literals are replaced in the text, since views are parsed again and inline tables are evaluated by the parser. A sample without `REPEATABLE` gets a seed from the night's.

**Test.** `SqlScriptTest.samplesLiteralsVariablesAndCachesAreTheSameInEveryAttemptAndAreNoted` and `theSpecialDatesAreThoseOfTheNightInTheJobsTimeZone`.

**Cost.** All of a script's statements see one time, where Spark gives each its own.
