# Open: A program finds that its catalog is called `carpool`, and not `spark_catalog`

**How it shows.** `current_catalog()`, `spark.catalog.currentCatalog()` and the `catalog` of a listed table give `carpool`. Either name finds the tables, so only a program that prints, saves or compares the name can tell.

**Found by.** A developer, while comparing programs with stock Spark.

**Cause.** The pool's tables are in a catalog of their own. `spark_catalog` is still Spark's, which a program may replace with Delta Lake's, or use for tables of other sources.

**State.** Open.

**For users.** Do not compare the catalog's name with Spark's.

**Test.** `known-bugs/run default-catalog-is-called-carpool` is expected to fail.
