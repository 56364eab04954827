# A default catalog was refused without a metastore

**Found by:** testing of a week of ordinary nights, from the guides alone.

**How it showed.** With `spark.sql.defaultCatalog=ice` a program failed as it started.

**Cause.** `CatalogChoice` allowed only `carpool` there.

**Fix.** Only `spark_catalog` is refused, whose tables would be lost when the program ends. The pool's tables are then under `carpool.default`.

**Test.** `IcebergTest.thePoolsTablesAreSourcesOfRowLevelChangesUnderIcebergsDefaultCatalog`.

**Cost.** None.
