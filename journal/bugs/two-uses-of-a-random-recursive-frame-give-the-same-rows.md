# Two uses of a recursive DataFrame with a random function gave the same rows

**How it showed.** A DataFrame had a `WITH RECURSIVE` whose nondeterministic Python function drew 5 tokens. In Spark, `frame.union(frame)` has 10 tokens. Carpool repeated the same 5. No release had this bug.

**Found by.** A tester, who compared programs with stock Spark.

**Cause.** [An earlier fix](subquery-is-run-again-at-each-of-its-uses.md) ran all the equal loops of a query once. Spark shares a loop only as part of an equal exchange or subquery.

**Fix.** Two loops share their levels only if the nearest exchanges or subqueries above them are equal, and they have the same place there.

**Test.** `ComputedOnceTest`.

**Cost.** Other equal loops are run at each of their uses, as in Spark.
