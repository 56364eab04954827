# A shuffle of an observed frame was computed for each of its readers

**How it showed.** A program gave 50 rows a random token, called `observe()` and `repartition()`, and joined the frame to itself on the token. Stock Spark gives 50 rows, and Carpool gave none. An accumulator counted 100.

**Found by.** A tester, and a developer while fixing [the same for subqueries](subquery-is-run-again-at-each-of-its-uses.md).

**Cause.** Each `ObserveExec` has its own accumulator, so `StageCutter.once` took the two exchanges for different ones.

**Fix.** `ObserveExec` has the canonical form of Spark's own operator. The metrics are those of a copy that was computed.

**Test.** `ProgramsTest.whatAProgramCachesIsComputedOnceAndLargeValuesTravelBothWays`.

**Cost.** None.
