# HAVING did not guard a division when the key was an array or a struct

**How it showed.** `SELECT tags, sum(price) / sum(qty) FROM orders GROUP BY tags HAVING sum(qty) <> 0` failed with `DIVIDE_BY_ZERO`.

**Found by.** Testing of the executor's operators.

**Cause.** Spark's generated code computes a group's results only when an operator above asks for them. `Repeatable` put a sort between the aggregate and its filter, and a sort asks for all.

**Fix.** If a hash aggregate has a result that may throw, `Repeatable` has it give its keys and its functions' values, and projects the results after any sort.

**Siblings.** A query that does not select its keys already had such a projection. It failed for any type of key if two results had the same quotient, since a projection computes common parts first and an aggregate does not. The results are now `Unshared`.

**Test.** `GuardsTest.theResultsOfAnAggregate`.

**Cost.** None was expected, since the projection joins the aggregate's generated code. It was not timed.
