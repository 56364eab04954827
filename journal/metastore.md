# Working on a Hive metastore

**The problem.** A team's tables are in a Hive metastore, and Carpool could not see one. A job that named one was given the pool's tables,
exited with 0, and never wrote to the real table. The pool's own catalog also lacks views, partition commands and SerDes.

**The choice.** Spark's own Hive catalog does the work, in the program's process. Teaching the pool's catalog more DDL would have rebuilt Spark and
still left a second warehouse. Hive in the driver would have run users' SerDes and functions in a process that all jobs share.

## The jars

`spark-hive` 4.1.3 was not available from Maven when this was built. 4.1.1 has the same bytecode, so it is used, without its dependencies on the rest of Spark.
4.1.4 calls a changed `FileFormatWriter.write`, and does not work with Spark 4.1.3. Use one version for both when Spark is next upgraded.

## When the catalog is chosen

Choosing when the process starts would miss `.config("hive.metastore.uris", ...)`, which is common. So `CatalogChoice` runs when the Spark context is created,
and a metastore that is named later is refused. A submitted metastore is also probed before the program's first line, so one that is down changes nothing.

Two traps came with the jars. A jar's `enableHiveSupport()` no longer fails for want of classes, and would create a Derby database in a node's working folder: it is
refused. And a program's warehouse was a temporary folder, where `CREATE DATABASE` would have put lasting tables: with a metastore the default is now the metastore's own.

## Recording DDL

| Option | Result |
|---|---|
| Record each of Spark's commands as a write | Needs a list of the harmless ones. Tasks within a recorded write are never repeated, so one lost node would fail every `CREATE TABLE AS SELECT`. |
| Record the calls that change the `ExternalCatalog` | **Chosen.** Commands and the catalog API all end there, tasks may be repeated, and a replaced try is stopped just before it changes the metastore. |

## Writing tables

A save to a path becomes part of the job's output, and the program's process then delivers it. For a table that would send all rows over the link twice more,
and through one process. So Spark's writers run in the last stage's tasks. The pool has no commit coordinator and runs speculative copies, so two attempts could
both commit. With `ReportedAttemptsProtocol` no task commits, and the job moves the files of the attempt whose result it received.

## A wrong answer that the comparison found

The first comparison with stock Spark differed in one statement: a table of three rows read as empty. The first guess was a lost multi-`INSERT`. In fact executors
hold one object for all broadcasts with equal bytes, and Spark's ORC reader writes its filter into its broadcast Hadoop settings. So a scan without a filter used an
earlier scan's. Each broadcast of Hadoop settings now has bytes of its own.

A second one came from replacing a subquery by its value. A Hive scan takes a partition filter without a subquery for one that the optimiser has already applied, so
`WHERE day = (SELECT max(day) ...)` read every partition of a text table. Such a scan now keeps its subquery, over the rows that the pool computed, as an Iceberg scan does.

## The local metastore

| Option | Result |
|---|---|
| Derby embedded in each program | It admits one process at a time. |
| Hive's Thrift service | Hive 2.3 listens on every address, and has no authentication short of Kerberos. |
| Derby's network server on the loopback | **Chosen.** Each program's Hive client connects through JDBC. |

A password alone is not enough, since Derby takes administrative commands without one. So the server admits only connections whose other end Linux lists under
the pool's own user. The password is drawn at each start, which leaves `rotate-secret` nothing to do. It reaches Hive through system properties, because a job's
settings go to its tasks and into its stages' ids. The whole schema is created before the first program connects, or programs that start together would each create Hive's tables.

Only a new pool can have one. On an existing pool it would change what `orders` means to every job, also to those that are half done.

## Scripts

An SQL job that names a metastore becomes a program, since the driver has no Hive. The command line decides this, because a job's kind says which settings and files it may have.
The script is first parsed whole in a scratch session: Spark replaces an unknown `${suffix}` with nothing, and `DROP TABLE orders${suffix}` would then drop `orders`.

## What it costs

Two nights of ten scripts, over 300,000 scans, left all 19 tables equal to stock Spark's. Measured once, on a heavily loaded host, the nights took 163 and 138 s on four nodes,
where one warm local Spark took 35 and 18 s. Each script starts a process and a Hive client of its own. The nights sent 854 and 806 MB. Each of the ten jobs shipped Iceberg's
jar of 48 MB. [Starting programs](starting-programs.md) says what became of both costs.

## How a job names a metastore

A job names one with `hive.metastore.uris`, or with `javax.jdo.option.ConnectionURL` for direct access to its database. Give either:

- with `--conf` or a night file's `conf`, after `spark.hadoop.`;
- in a `hive-site.xml` that the job ships, or that is in your `$HADOOP_CONF_DIR`;
- or in a program's `.config(...)`, before its first Spark context exists.

New databases go in `spark.sql.warehouse.dir`, or else `hive.metastore.warehouse.dir`, or else the folder of the metastore's `default` database.

**One catalog never stands in for the other.** If the metastore cannot be reached, the job fails and says so. With a metastore, a table that
you loaded into the pool is `carpool.default.orders`. A job that names none has only the pool's tables, and so has one with
`--conf spark.sql.catalogImplementation=in-memory`.
