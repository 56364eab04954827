# Open: A program finds that its database is called `pool`, and not `default`

**How it shows.** `current_database()`, `SHOW DATABASES`, `SHOW TABLES` and `spark.catalog` give `pool` where Spark gives `default`, and `carpool` for its catalog `spark_catalog`. Either name finds the tables, so only a program that prints, saves or compares the name can tell. `spark.catalog.listColumns` also differs for `CHAR` and `VARCHAR` columns.

**Cause.** The pool's tables are in a catalog of their own. `spark.catalog` looks for a database that is named `default` in Spark's own catalog, whichever catalog is current.

**State.** Open, and not tried.

**For users.** Do not compare these names with Spark's.

**Test.** `known-bugs/run default-database-is-called-pool` is expected to fail.
