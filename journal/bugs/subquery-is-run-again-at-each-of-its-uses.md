# A subquery was run again at each of its uses, so a join lost rows when its value changed

**How it showed.** A program had a subquery such as `(SELECT v FROM control)`, which read a database or called a Python function. Spark's planner copies a subquery into a join's shuffle, its sort and its filters, and each copy could get another value. A merge join gave 173 of its 1,000 rows, and `WHERE id = mark` gave a row in which the two differed. A `WITH RECURSIVE` that a query read twice did the same.

**Found by.** A tester, who compared programs with stock Spark.

**Cause.** Spark's own reuse of subqueries is off, because equal stages have equal ids. But a stage with a function or an outside source has a random id. `StageCutter.once` made up for that only for exchanges, and `Recursion` ran each copy of a loop by itself.

**Fix.** Subqueries go through `StageCutter.once` too, and `Recursion` runs a query's equal loops once. Both compare canonical plans, as Spark does.

**Test.** `ComputedOnceTest`.

**Cost.** None.
