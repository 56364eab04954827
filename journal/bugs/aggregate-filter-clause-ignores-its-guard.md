# An aggregate's FILTER clause failed on rows that its own guard excludes

**How it showed.** Two clauses like `FILTER (WHERE qty <> 0 AND price / qty > 1)`, or one with the quotient twice, failed with `DIVIDE_BY_ZERO`.

**Found by.** Testing of the executor's operators.

**Cause.** `FoldPlan` made each clause an argument like any other, and `FoldCode` computes the common subexpressions of all arguments first. Spark leaves the clauses out of that.

**Fix.** A clause that may throw is an `Unshared`, with a number of its own.

**Siblings.** Two more showed, and are fixed. Spark stops testing a clause at a part that is null, whereas `AND` goes on, so `FILTER (WHERE flag AND price / qty > 1)` failed. And two clauses whose sums of doubles differed only in their brackets were taken for one, which gave a wrong result.

**Test.** `GuardsTest.filterClauses` and `filterClausesOutsideWholeStageCode`.

**Cost.** A computed value that occurs in several clauses is computed for each, as in Spark.
