# Delta Lake's names for paths, `TRUNCATE … PARTITION` and a table function over no rows failed

**How it showed.** ``SELECT * FROM delta.`/path` `` needed `spark_catalog.` before it. `TRUNCATE TABLE t PARTITION (k = 1)` said that the table has no partition management. A Python table function failed on an empty `TABLE(…) WITH SINGLE PARTITION`.

**Found by.** A tester who used the pool as a client would.

**Cause.** The name was looked for in the pool's catalog, which is the default one. The statement had no replacement. Only table functions with a `PARTITION BY` were spared empty partitions.

**Fix.** Such a name goes to `spark_catalog`. The statement is an overwrite of those partitions with no rows, and so does nothing for one that the table lacks, where Spark fails. No Python table function runs on an empty partition.

**Test.** `names.py` in `StockProgramsTest`, and the scripts `delta.py` and `warehouse.py`.

**Cost.** None.
