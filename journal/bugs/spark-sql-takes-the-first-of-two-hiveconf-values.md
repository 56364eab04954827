# `spark-sql` took the first of two `--hiveconf` values

**Found by:** testing of the clients and connectors.

**How it showed.** A wrapper gave `--hiveconf ds=A` and its caller `--hiveconf ds=B`. Spark works on B, and Carpool worked on A.

**Cause.** `SqlOptions` kept all variables in one map, and used `putIfAbsent` for `--hiveconf`.

**Fix.** Each option has its own map, in which the last value wins. They are merged in Spark's order: `--define`, `--hivevar`, `--hiveconf`.
Running Spark 4.1.3 with repeated options showed three siblings, which are fixed too: `--hivevar` prevails over a later `-d`, and the first `-e` and `--database` count. `-f` is read in the same way.

**Test.** `TranslationTest.sparkSqlSettlesRepeatedOptionsAsSparkDoes`.

**Cost.** None.
