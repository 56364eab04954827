# `show` did not fill the cache of a join or an aggregate, as it does in Spark

**How it showed.** After `show`, such a cache had only one partition. So its rows changed once its parent was unpersisted, an `observe()` under it counted too few, and it still needed its files.

**Found by.** A tester of [the fix for the first rows](first-rows-need-every-partition.md), which had caused it.

**Cause.** That fix did what Spark does without adaptive execution. With it, which is the default, Spark computes the whole cache first.

**Fix.** `PoolExec` tells by Spark's rules whether a query would be adaptive: it or a cache that it reads has an exchange or a subquery, or needs a distribution. The caches that such a query reads are computed whole.

**Test.** `files.py` in `StockProgramsTest`.

**Cost.** A program that turns adaptive execution off gets the whole cache too, and so may meet a bad row that Spark would skip.
