# An Iceberg join could not shuffle only one side

**Found by** the testing of clients and connectors.

**How it showed.** With `spark.sql.sources.v2.bucketing.shuffle.enabled=true`, a join failed with "can't shuffle by keygroupedpartitioning".

**Cause.** Spark then shuffles the other side into the table's own partitions, and `Stage` had no router for that.

**Fix.** `Router.ByValues` looks each key up among the table's partition values. A key that the table lacks goes by its hash.

**Test.** `IcebergTest` compares two such full joins with stock Spark.
The test was seen to fail with the fix undone.

**Cost.** None.
