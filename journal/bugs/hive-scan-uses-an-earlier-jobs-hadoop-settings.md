# A scan of a Hive table used an earlier job's Hadoop settings

**Found by** the testing of SQL scripts on a lake.

**How it showed.** After `SELECT count(id)` on an RCFile table, the next job's `SELECT count(cents)` read that column as NULL.

**Cause.** `HadoopRDD` keeps its `JobConf` in the executor under the RDD's id. Programs share executors, and each counts its RDDs from 0.
[Hadoop's cache of file systems](tasks-use-an-earlier-jobs-object-store.md) and [Spark's JDBC drivers](tasks-use-an-earlier-jobs-jdbc-driver.md) had the same flaw.

**Fix.** Every program has Spark's own `spark.hadoop.cloneConf`, with which `HadoopRDD` keeps nothing.

**Test.** `LocalMetastoreTest.aScanOfASerDeTableReadsItsOwnColumnsAndNotThoseOfAnEarlierJob`. It was seen to fail without the fix.

**Cost.** Each task of a `HadoopRDD` copies its settings.

[state-between-jobs.md](../state-between-jobs.md) lists what else an executor or a reused process keeps.
