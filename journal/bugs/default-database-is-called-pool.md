# A program found that its database was called `pool`, and not `default`

**How it showed.** `current_database()`, `SHOW DATABASES`, `SHOW TABLES` and `spark.catalog` gave `pool`. `spark.catalog.listColumns` gave `char(3)` where Spark gives `string`, and `listFunctions` and `SHOW FUNCTIONS` failed.

**Found by.** `DifferentialTest`.

**Cause.** The pool's tables are in a catalog of their own, and `spark.catalog` looks for a database that is named `default` in Spark's catalog. The other name avoided that before `SessionCatalogNames` redirected those calls.

**Fix.** The database is called `default`, and `pool` still finds it. The catalog answers for functions, and `ListedColumns` gives Spark's types.

**What is left.** The catalog [is still called `carpool`](default-catalog-is-called-carpool.md).

**Test.** `names.py` in `StockProgramsTest`.

**Cost.** A program that compared the name with `pool` must change.
