# SQL that sampled, read the clock by a literal or drew its own random numbers was reported as repeatable

**How it showed.** Jobs with an unseeded `TABLESAMPLE`, `TIMESTAMP 'now'`, `aes_encrypt` or a KLL sketch differed from their reference, and their reports had no note.

**Cause.** `JobPlan` trusted Spark's `deterministic` flag. The parser had turned the first two into constants, and Spark calls the others deterministic.

**Fix.** `HiddenRandomness` lists the functions, with `mode` of a binary or a map. `SeedsAndClock` [finds samples and the special dates](restart-maps-again-with-samples-and-clocks.md), in views and functions too.

**Test.** `SqlScriptTest.samplesLiteralsVariablesAndCachesAreTheSameInEveryAttemptAndAreNoted`.

**Cost.** Such a job's output is copied and not written twice, and it is not made again if it is lost.
