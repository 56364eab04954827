# Two sums of doubles that differed only in their brackets got one value

**How it showed.** With a = 1e20, b = -1e20 and c = 1, `max((a + b) + c)` alone gave 1, and `min(a + (b + c))` alone gave 0. In one query both gave 1. Stock Spark 4.1.3 gives the same wrong answer.

**Found by.** A tester, who worked out the right answer without Spark.

**Cause.** Spark's canonical form ignores the brackets of sums and products, even of doubles. Both Spark's search for common subexpressions and Carpool's own operators go by that form.

**Fix.** From revision 4 on, if a query has such a pair, the rule `KeptBrackets` wraps each inner sum or product in an expression that the canonical form keeps. That mends every physical operator at once, and other queries keep their plans.

**What is left.** The rule runs after Spark's optimiser, which may already have taken two such keys of a `GROUP BY` for one. The result is then Spark's. That was not tried.

**Test.** `ValuesTest.sumsOfDoublesKeepTheirBrackets`.

**Cost.** Both values are computed.
