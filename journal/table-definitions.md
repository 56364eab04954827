# What a table stores about itself, and what we leave to other formats

An audit found four ways to lose or gain rows with exit status 0, and two ways for one job to break another. All came from inferring
something that could have been stored, or from taking over something that only looked like what we knew. Iceberg is to replace this layer,
so each fix is small, and `TableChangesTest` knows only commands and SQL.

## Partition columns

They were read off the first segment that had `key=value` folders. Overwriting one day rewrote that segment without its folders, so the
table then looked unpartitioned, and the next dynamic overwrite replaced all of it. The record of loaded files went with the folders, so
`load --append` loaded them again. We reproduced both, with other row counts than the audit's 10 of 320 and 910 for 410.

| Option | |
|---|---|
| A flag in the schema's metadata, as created tables had | It has no order, and Spark copies metadata into every output that selects the column. |
| Keep the folders of the rewritten segment | They also promise where each folder's rows lie, which a rewrite does not keep. |
| **A definition in the table's record** | Chosen. It holds the properties too, which were dropped before. |

For the loaded files, one list on the table would be simplest. But `drop --segment` must forget the files of the rows that it drops, or an
append would silently pass over them. So a segment *inherits* folders: the new rows' segment those that it replaces, and the spared rows'
segment the rest. Each old segment now leaves a segment of its own, with its old time. That costs a write for each, but before, spared rows
became new, and `drop --before` missed them. A whole-table `INSERT OVERWRITE` inherits too, since it is how people remove duplicates.

Three siblings also deleted or kept the wrong partitions. A table `STORED AS` a format is always dynamic on Hive, and was static here.
`PARTITIONED BY (days(t))` was dropped without a word, and is now refused. And in dynamic mode, a named partition with an empty result kept its rows,
because Spark treats catalogs' tables otherwise than its own; we had assumed that it did not, and [the differential test](differential-test.md) showed it.

## Databases

`db.t` was stored as `db__t`, and every database existed. Refusing two underscores would have broken the names that dbt recommends, and
escaping them would have made `carpool load` need another name than SQL. Now the stored name is `db.t`, and one record lists the databases.
The price is that a script must create its database, as on Spark.

An old `db__t` could be either table, so we do not guess: it keeps its name, and creating `db.t` beside it is refused with the `ALTER` that settles it.

## Other table formats

A program's scan was loaded as a table if its format called itself `parquet`. Delta's extends Spark's, and applies deletion vectors in its own reader:
we got 100 rows for 90. Now the format's class and the file index's must be exactly Spark's own. `load` has no such readers, so it refuses
the folders of five formats, from above and from inside. It cannot recognise a table whose metadata lies elsewhere.

## CHAR and VARCHAR

The declared type reached the plan, where Spark allows only strings with a note in their metadata. It is now stored in that form, and converted when an
old table is read.

## Delta's second write

Each program has a class loader of its own in an executor, and Delta declares its settings in Spark's one registry when its classes load. The second
program failed with `Config entry ... already registered`. Two programs that each wrote 100 rows once did not show it; two writes of 500,000 rows in each do.

| Option | |
|---|---|
| Share a loader between programs with the same jars | Fails again for two jobs whose own jars differ, and shares static state between jobs. |
| Unregister the first program's settings | Spark checks a setting by identity at each lookup, so a program that is still running breaks. |
| **Keep one program's settings registered at a time** | Chosen. Tasks of such programs take turns in an executor; other programs never wait. |

## The statements, one by one

- **`spark_catalog`** is another name for the pool's catalog, in a table's name and in `USE`. Only a table that is created under that whole name with a `LOCATION` or another source, such as
  Delta Lake, is kept by Spark. It is known only by its whole name, is not listed, and is forgotten when the program ends. So is a database from `CREATE DATABASE spark_catalog.sales`, which can hold only such tables.
- **Partitions.** A table is partitioned by its `PARTITIONED BY` or `partitionBy`, or by the `key=value` folders that it was first loaded from.
  That lasts until it is replaced, and `carpool tables TABLE` shows it. As in Spark, an empty string or `__HIVE_DEFAULT_PARTITION__` in a partition column is saved as a null.
- **`INSERT OVERWRITE`** of some partitions, static or dynamic, rewrites each earlier load or append that has rows of them, in one step. That is cheap for last
  night's partition, and dear for one day of a year that was loaded at once. Only folders that were loaded, and not rewritten, let a filter skip chunks.
  As in Spark, a Hive table is always overwritten dynamically: one that was created with `STORED AS` or `ROW FORMAT`, or without `USING` under
  `spark.sql.legacy.createHiveTableByDefault`. For other tables, the statement's option `partitionOverwriteMode` decides, then the option with which the table was
  created or saved, and then the session. If the table's option is `static`, the session cannot make an overwrite dynamic: it is refused.
- **`TRUNCATE TABLE … PARTITION`** fails with `PARTITIONS_NOT_FOUND` if it names every partition column and no row has those values. Unlike in Spark, that includes a partition which was emptied earlier.
  To replace a day in a way that can be repeated, use `INSERT OVERWRITE … PARTITION`.
- **Several `INSERT`s in one statement** read the tables as they were at its start, and those to the pool's tables commit together or not at all. A statement that mixes them with a path or another sink is refused before it writes. With only such targets, each commits by itself, as in Spark. An overwrite of a table that a later one reads is refused: put it last.
- **Writes that overlap.** A write fails, and changes nothing, if its table is dropped or renamed while it runs. So does an overwrite if someone adds rows that it would
  remove, or drops rows that it could bring back. Of two statements or saves that create the same table, the later one fails. It does nothing if it says
  `IF NOT EXISTS` or has the mode `ignore`, and adds its rows in the mode `append`.
- Columns keep their comments and other metadata.
- `CHAR` and `VARCHAR` are checked and padded as in Spark. A file format, buckets and clustering only say how Spark would arrange files, so they change nothing here.
- A DataFrame that was made before its table was dropped, renamed, replaced with `REPLACE` or given other columns fails, and says so, even if another table now has that name.
  A temporary view that was written in SQL finds its tables by their names.
- These are refused, and change nothing: `DELETE`, `UPDATE`, `MERGE`, other `ALTER`s, `SHOW PARTITIONS`, permanent views, `CREATE TABLE LIKE`, defaults and constraints, a `LOCATION` or `path`,
  partitions by an expression such as `days(time)`, `USING` a source that is not a file format, such as `delta` or `jdbc`, and
  other formats' write options that choose rows, such as `replaceWhere`.

Release 0.1.0 kept `sales.orders` under the name `sales__orders`. Such a table keeps that name until you run `CREATE DATABASE sales` and
`ALTER TABLE sales__orders RENAME TO sales.orders`; meanwhile a program cannot create `sales.orders`. That release could also forget a loaded table's
partition columns, so a dynamic overwrite of one of its tables that shows none is refused until the table is loaded again or replaced.
