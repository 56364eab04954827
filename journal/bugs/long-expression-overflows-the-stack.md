# A sum of 300 columns failed with a bare StackOverflowError, although Spark runs it

**How it showed.** `SELECT coalesce(n, 0) + coalesce(n, 1) + ...` with 350 terms failed with only "java.lang.StackOverflowError".

**Cause.** Taking a plan's fingerprint needs about eight frames for each level of an expression, several times as many as Spark's own walks, and threads had the JVM's default stack of 1 MB.

**Fix.** Every process that runs Spark has stacks of 16 MB, so this covers programs, `explain` and `reference`, and all other walks of a plan. Executors have 32 MB, so that they can deserialize whatever a driver could serialize.
A query that is deeper still fails with a message that says what to change. An overflow while the driver answers a program is now passed to the program, which would have waited for ever.

**Test.** The job `long_sum` of `SqlTest`.

**Cost.** Address space only, unless a thread goes that deep.
