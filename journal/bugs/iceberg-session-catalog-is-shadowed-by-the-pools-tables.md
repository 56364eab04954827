# The pool's tables hid Iceberg's session catalog

**Found by:** testing of the clients and connectors.

**How it showed.** With Iceberg's `SparkSessionCatalog` of type `hadoop`, `CREATE TABLE IF NOT EXISTS ledger` made a table in the pool, and the job's row never reached the lake's.

**Cause.** Without a metastore the pool's catalog becomes the default, whatever `spark_catalog` is.

**Fix.** Such a job is refused, unless it has chosen its default catalog itself. Delta Lake's plug-in and Iceberg's of type `hive` keep no tables without a metastore, and are still accepted.

**Test.** `SparkSubmitTest.aSessionCatalogWithTablesOfItsOwnIsNotHiddenByThePools`.

**Cost.** The job must give its catalog another name, and make that the default.
