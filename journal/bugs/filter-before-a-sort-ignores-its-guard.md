# Before a sort, a filter failed on rows that its own guard excludes

**How it showed.** `WHERE qty <> 0 AND price / qty BETWEEN 2 AND 5` failed with `DIVIDE_BY_ZERO` if a sort came next in the stage.

**Found by.** Testing of the executor's operators.

**Cause.** The sort took the filter over, and compiled it with `Predicate.create`. That computes a subexpression that occurs twice first, for every row. The code that Spark generates for a filter does not.

**Fix.** A filter that may throw [stays in Spark's operator](lambda-before-a-sort-reads-null-elements-as-zero.md). Only `expression.Evaluation` may call `Predicate.create`, and it refuses such a condition.

**Test.** `GuardsTest.aFilterBeforeASort`, and `ArchitectureTest.onlyOnePackageCompilesWithCommonSubexpressions`.

**Cost.** That of the linked fix.
