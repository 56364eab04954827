# Listing a table for the cache made a join fail on partitions that Spark never reads

**Found by** testing of the lake connectors.

**How it showed.** `events JOIN calendar USING (day) WHERE era = 'new' AND CAST(code AS INT) > 50` failed on an old day, and only with `--cache`.

**Cause.** A copy does not know its partition columns, so no join prunes it. Only an unlisted table was left in place for that reason.

**Fix.** A listed Hive table, path or Delta Lake table is read in place if a join or a subquery may choose its partitions, and any expression up to that operator is not known to have a value for every row. `ScanPlace` follows the partition columns through aliases and unions, as Spark does. An Iceberg table keeps its copy, since no join prunes it in place either.

**Test.** `LakeCacheTest.aListedTableIsReadInPlaceIfAJoinSparesTheQueryRowsOnWhichItWouldFail`.

**Cost.** Such a query's first shuffle is not coded or kept, even if it would not have failed. Recording each piece's partition values would end that, and would also spare the copying of partitions that the join does not need.
