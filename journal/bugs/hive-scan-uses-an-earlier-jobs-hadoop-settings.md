# A scan of a Hive table used an earlier job's Hadoop settings

**Found by** the testing of SQL scripts on a lake.

**How it showed.** After `SELECT count(id)` on an RCFile table, the next job's `SELECT count(cents)` read that column as NULL.

**Cause.** `HadoopRDD` keeps its `JobConf` in the executor under the RDD's id. Programs share executors, and each counts its RDDs from 0.
[Hadoop's cache of file systems](tasks-use-an-earlier-jobs-object-store.md) and [Spark's JDBC drivers](tasks-use-an-earlier-jobs-jdbc-driver.md) had the same flaw.

**Fix.** Every program has Spark's own `spark.hadoop.cloneConf`, with which `HadoopRDD` keeps nothing.

**Test.** `LocalMetastoreTest.aScanOfASerDeTableReadsItsOwnColumnsAndNotThoseOfAnEarlierJob`.

**Cost.** Each task of a `HadoopRDD` copies its settings.

## What else an executor or a reused process keeps

This list comes from reading Carpool's code and from what is known of these libraries. It has not been checked against all of their source.

| State | Its key | What keeps it from another job |
|---|---|---|
| `SparkEnv.hadoopJobMetadata` | The RDD's id | `cloneConf` leaves it empty |
| Hadoop's `FileSystem` cache | Scheme, authority and user | `OwnFileSystems`. A script's reused process closes them all between jobs |
| `SparkEnv.conf` and `serializer` | The JVM | `ProgramEnvironment` |
| Broadcast values | The broadcast's id | They travel by digest (`AttachedBroadcast`) |
| Cached blocks | The RDD's id | A program's caches are stages, and never blocks |
| Python workers | Interpreter and environment | The environment has the workspace's folder |
| Generated code | Class loader and text | Each program has its own loader |
| The registry of SQL settings | The setting's name | `SettingsTurns` |
| The current input file | The thread | `EnterFile.reset` before each input |
| Added files, and the folder of a `TRANSFORM` or `pipe` | The file's name | `OwnFolder` |
| The default time zone and locale, system properties, and JDBC dialects | The JVM | `OwnStatics`. A script's process is not reused after its user's code has run there |
| A default that a shared class reads only once, such as the JDK's trust store | The JVM | **Nothing.** See [the limits of `OwnStatics`](one-jobs-default-time-zone-reaches-later-jobs.md) |
| Hive's object inspectors | The type | They hold nothing of a job |
| Spark's registry of JDBC drivers | The class's name | `OwnJdbcDrivers` |
| Hadoop's `GlobalStorageStatistics` | The scheme | `OwnFileSystems` keeps a program's counters out of it |
| Spark's JDBC `ConnectionProvider` | The JVM | **Nothing.** It loads its services once, so a provider in one program's jar can reach another's tasks |
| Hadoop's Kerberos login | The JVM | **Nothing.** All jobs of a pool are one user |
