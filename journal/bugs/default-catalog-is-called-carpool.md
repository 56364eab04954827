# Limit: A program finds that its catalog is called `carpool`, and not `spark_catalog`

**How it shows.** `current_catalog()`, `spark.catalog.currentCatalog()` and the `catalog` of a listed table give `carpool`. Either name finds the tables, so only a program that prints, saves or compares the name can tell.

**Found by.** A developer, while comparing programs with stock Spark.

**Cause.** The pool's tables are in a catalog of their own. `spark_catalog` is still Spark's, which a program may replace with Delta Lake's, or use for tables of other sources.

**State.** Open. Giving the pool's catalog that name was tried. `current_catalog()` was then right, but Spark knows its own catalog by the name alone, and sent `CREATE TABLE` there, where the table would be lost. Changing only what is reported was ruled out: a program that builds a new table's name from `current_catalog()` works now, and would be refused. A fix has to make the pool's tables part of Spark's own catalog.

**For users.** Do not compare the catalog's name with Spark's.

**Outcome.** This is a stated limit in [the guide](../../docs/python.md).
