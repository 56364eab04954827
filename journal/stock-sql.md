# SQL jobs that give what stock Spark gives

Our tests compared rows with DuckDB, on queries that we had thought of. A review wrote 16 jobs on which Carpool and stock Spark disagree, and ran
Spark's own query tests. No difference came from the shuffle or from our operators. All came from places where we had rebuilt or skipped a part of Spark.

## What was wrong

| Symptom | Cause | Now |
|---|---|---|
| A view kept a definition that had been replaced. `uuid()` in a view repeated itself | Tables were temporary views. So that a view could take its table's name, all views stored their analysed plans | Tables are in a catalog (`JobCatalog`), and views are Spark's, untouched |
| A cached table did not equal itself | `CACHE TABLE` was a view, and the optimiser fitted it to each reader: other columns, so another join, so other ties | One plan for all readers (`CachedTables`) |
| `SELECT ID` gave `id` | Names came from the physical plan, and the optimiser drops a projection that only changes case | They come from the analysed plan |
| A subquery in a sort key, a join key or a full join's `IN` crashed | Only scalar subqueries in operators were cut into stages | Both kinds, in shuffle and broadcast keys too (`Subqueries`) |
| A bad pattern from a subquery failed, though no row reached it | Its value became a literal, which functions check early | It is not foldable, as in Spark |
| `LIMIT ALL` ended a recursion at once. Seeds were one step ahead. A `LIMIT` did not lift the limit on rows | We had written the loop from its documentation | It follows `UnionLoopExec`, rule by rule |
| `input_file_name()` was empty | A chunk does not know its rows' files | Refused, in programs too. Storing a path with every row would cost every load, for a function that few jobs use |
| `load` failed on a `CHAR` column | We took Spark's plan for a bare scan, and it pads above the scan | The catalog keeps the declared type, so Spark pads values and comparisons |

Looking for more of the same kind found these. An unset `${name}` stayed as text, where Spark puts nothing: it is refused now. Creating a view twice, and
caching or analysing a table that does not exist, passed without an error. `reference` failed if a view that the query does not use named another table.
A result with mixed collations gave an internal error. `SET VAR`, and statements with `IDENTIFIER(...)`, were refused for no good reason.

## CACHE TABLE

| Option | |
|---|---|
| Refuse it unless every plan gives the same rows | A cached dedupe is the common use |
| Store its rows as a stage | One more pass over the link, and the next shuffle could not be coded. A round-robin stage also loses the order of a cached `ORDER BY` |
| Spark's `CacheManager`, as programs use it | It belongs to the whole driver, which all jobs share, and it plans before the job has its number of partitions |
| **Optimise it once, and give every reader that plan** | Nothing is stored. It rests on what P1 needs anyway: the same plan gives the same rows |

Equal stages run once, so only the steps after the last shuffle are repeated. As in Spark, a reader no longer prunes the columns of a cached join. A cached
scan with only filters and projections gives the same rows under any plan, so it stays a view. No timing was taken.

We expected a cached `uuid()` to be fixed. In Spark it is not: a cache is found by its plan, and each reading of the view's text draws a new seed. We match by
plan too, and so agree with Spark.

## Where Spark is wrong

Two of our own test jobs showed bugs in Spark 4.1.3. We give SQL's answer, and `StockSqlTest` holds it against DuckDB.

- A subquery in the key of a broadcast join's build side fails with "has not finished".
- In a full join's condition, `500 NOT IN (a list with a null)` is taken for true if the left side cannot be null.

A tester found two more: [`GROUP BY` a map takes its null values for zero](bugs/group-by-a-map-takes-null-values-for-zero.md), and [two sums of doubles that differ only in their brackets get one value](bugs/aggregates-ignore-the-brackets-of-doubles.md).

## Spark's own tests

`tools/spark-sql-tests` replays each file of `sql-tests` in stock Spark. Every query becomes a job whose script repeats the settings, variables and functions
so far. Each view or table that it names is saved as Parquet, loaded with three copies, and read with `--coding 2`. Stock Spark then runs the same script
on the same files, in a JVM without our jars.

We do not compare with the files' recorded results, since those are text, in another time zone, for views and not for tables. Names and types must be equal.
Rows must be in the same order as far as the `ORDER BY` fixes it: the ties are found by asking Spark for the sort keys. Doubles are compared to 12 digits.
If rows differ, Spark runs the job five more times, with its rows shuffled and other numbers of partitions. The job passes if one of those answers is ours,
and is counted as undetermined if they differ among themselves. Where Spark fails, we must fail with the same error.

A whole run has 10,491 jobs. It took 15 minutes on eight machines of 8 cores, two shards on each.

| Jobs | |
|---:|---|
| 9,503 | Spark's columns and rows. Three of them match Spark only when it reads the rows in another order |
| 772 | Fail on both, with the same error. Most are meant to; 78 fail as they are analysed, mostly because their script lacks a database or a table that the test had |
| 74 | Refused: Parquet cannot hold the result's type, such as a calendar interval or mixed collations |
| 62 | Refused: a setting that would have no effect, such as one that Spark reads only in its own tests. Three were refused by mistake, and now run |
| 48 | Refused: `TRANSFORM` and `reflect`, which need permission |
| 32 | Refused: `RESET` (16), a `SET VAR` from a query (7), no columns (5), an unset `${name}` (4) |
| 0 | Differ, fail or are undetermined |

Another 4,358 statements did not become jobs: stock Spark rejects 3,068, most of them on purpose; 653 call functions that the suite defines in Scala or
Python; and 637 are `SHOW`, `DESCRIBE`, `EXPLAIN`, `EXECUTE` or scripts.

At e7ea69d, 14 jobs differed silently, as in the review: nine in recursions and five in the case of names. Ten jobs crashed or failed
wrongly, and 31 more for want of their `CHAR` table. The review counted 15 failures among its 4,372 jobs, which we did not try to match.

The first judge had two faults. It shuffled rows in memory, where Spark has no file names either, so it passed an empty `input_file_name()` as "another
order". And it gave an empty table an empty file, on which Spark runs a task and can fail, where Spark's own test has no file.

### With every threshold at its lowest

`tools/spark-sql-tests --lowest-thresholds` sets the least rows for hot keys, replies and stripes to 0, and does the same for the least bytes of kept runs, sorted runs and divided shares.
A rule that throws or that gives an invalid plan then fails its job. One whole run for 0.5.0 found no difference.

| Jobs | |
|---:|---|
| 9,504 | Spark's columns and rows. Three of them match Spark only when it reads the rows in another order |
| 774 | Fail on both, with the same error |
| 213 | Refused, for the reasons above |
| 0 | Differ, fail or are undetermined |

It took about an hour on 12 shared cores. To save time, all shards but the first two called `carpool get` inside the test's own JVM, on a pool without a metered link.
Half of the shards ran before bound stages were validated, and before split windows kept their order.

In the one shard whose log was read, 27 of 294 jobs had a reply, and none had lanes or stripes. The tables are too small for the rules that sample whole chunks, which need eight of them.
So this run says little about those rules. `RandomPlansTest` and `RandomExpressionsTest` use larger tables.

## What an SQL job may hold

A job ends in one `SELECT`, whose result is its output. These may come before it:

| | |
|---|---|
| `CREATE TEMP VIEW`, `DROP VIEW` | As in Spark, a view is its text: it sees a later `CREATE OR REPLACE` of what it names, and is computed wherever it is used. |
| `CACHE TABLE`, with or without `AS` | Every reader sees the same rows, even of a `LIMIT` or of ties, and its shuffles run once. As in Spark, a query that calls `uuid()` may give each reader other values. It is computed only if the query reads it. |
| `CREATE TEMPORARY FUNCTION ... RETURN`, `DECLARE`, `SET VAR` | Functions and variables in SQL. A variable's value cannot come from a table: use a subquery. |
| `UNCACHE TABLE`, `CLEAR CACHE`, `DROP TEMPORARY ...` | They undo those. `ANALYZE TABLE` and `REFRESH TABLE` are accepted too: a table always has its size and its present rows. |
| `SET spark.sql...`, `SET TIME ZONE` | For this job only. One that would have no effect [is refused](../docs/spark-settings.md). |
| `SET name=value` | For `${name}` in later statements. A name that was not set is refused, where Spark would silently put nothing. |

Any other statement is refused. A table with a plain name is in the database `default`, so `default.scans` is the table even if a view is named `scans`.

- The output is Parquet. A second column or struct field named `x` becomes `x_2`, or `x_3` if another has that name. A type that Parquet cannot hold is refused.
- `input_file_name()` is refused on a table, which does not keep its rows' files. So is a `SET` after `CACHE TABLE` that could change the cached rows.
