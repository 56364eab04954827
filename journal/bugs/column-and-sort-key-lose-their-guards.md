# A column and a sort key that each guard a division failed together

**How it showed.** `SELECT id, qty <> 0 AND id / qty > 100 FROM orders SORT BY qty <> 0 AND id / qty > 200` failed with `DIVIDE_BY_ZERO`.

**Found by.** Testing of the SQL core's design.

**Cause.** The sort compiled the projection's columns and its own keys as one projection, which computes their common subexpressions first.

**Fix.** A projection that may throw [stays in Spark's operator](lambda-before-a-sort-reads-null-elements-as-zero.md). Where Carpool has to put expressions from several places in one projection, `expression.Unshared` hides their parts from each other. It does so only if they share a part that is not on the list, so nearly all plans stay as they were.

**Siblings.** Three failed in the same way, and are fixed: two keys of one sort, two distinct counts that are sent as combinations (`CombinedCopies`), and projections below and above a window with a reply (`Request`). A quotient between two merge joins, of which the second drops the zeros, fails in stock Spark too, which compiles each side of such a join apart.

**Test.** `GuardsTest`: `columnsAndSortKeys`, `distinctValuesThatAreSentAsCombinations` and `projectionsAroundAWindowWithAReply`.

**Cost.** Such a common part is computed once for each use.
