# Two readers of a cached table saw other rows

**How it showed.** With the hint `SKEW`, a cached join with a `LIMIT` had other rows in a subquery than in the main query. A cached `aes_encrypt` column or KLL sketch differed for each reader.

**Cause.** A cached query is not stored: each reader runs the same plan. `SKEW` rewrote that plan for some readers only, and those functions draw random numbers although Spark calls them deterministic.

**Fix.** `SKEW` leaves the joins in a cached query, and in a nondeterministic CTE, whole. `HiddenRandomness` finds those functions. A cached query with one goes through a shuffle, which runs once, and a stage with one is not coded.

**Test.** `StockSqlTest`, with the jobs `cache_of_skewed_join`, `cache_of_encrypted` and `cache_of_sketch`.

**Cost.** `SKEW` no longer spreads hot keys inside a cached query or such a CTE.
