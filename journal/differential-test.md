# Comparing tables and statements with stock Spark

The bugs in [the table layer](table-definitions.md) each needed two or three ordinary statements in a row, which no test of ours had.
`DifferentialTest` draws such sequences from a seed, and lets stock Spark judge them. Its code is in `system-tests/src/test/resources/differential`.

## How it works

A sequence has 40 steps on a few tables of its own: `load`, `load --append`, `drop` and SQL jobs through the command line; DDL, inserts,
overwrites and their options, statements with several `INSERT`s, DataFrame writers, frames that outlive their table, names that differ in case, views, caching, queries and settings in a session; and some mistakes and unsupported statements on purpose.
The first four sequences of a seed leave out the rarer steps. When those were added to all, the test's seed no longer drew a rename or an unsupported statement.

A step runs on Carpool first. If it is accepted, stock Spark must accept it too and give the same columns and rows. If it is refused, stock Spark
skips it, and a refusal that is a crash counts as a difference. After every step that could change a table, both sides must list the same tables,
with the same columns and rows. Stock Spark is the build's own Spark jars, without Carpool's, in other processes.

| Choice | Instead of | Why |
|---|---|---|
| Long-lived sessions | A job for each step | A program takes 10 s to start. A step with its checks takes about 2 s. |
| Three sequences in four through Spark Connect, and one in a program | Connect alone | A program reads a snapshot and a server the latest tables, so their code differs. |
| Many short sequences side by side | One long one | A failure is 40 lines that can be run again alone. |
| Stock Spark's built-in catalog | Its test catalog, or a model of ours | That is where users' scripts come from, and a model would share our beliefs. |

The built-in catalog has no `REPLACE`, `writeTo` or `STORED AS`, and will not overwrite a table that the query reads. For those, and for the commands,
a step names stock statements with the same effect. Which files an append passes over is modelled from the guide, since Spark has no such thing.

## What it found

On release 0.1.0, each of the first 30 sequences of seed 1 ends in a difference, after 234 steps in all.

| Sequences | |
|---|---|
| 10 | A second dynamic overwrite erases a loaded table. |
| 13, 24 | After an overwrite, `load --append` loads the files again. |
| 5, 7, 21, 27 | `REPLACE TABLE` with columns does nothing. |
| 1, 2 and 16 more | `db__a` is listed as `db.a`. |
| 0, 18 | A table with a `CHAR` or `VARCHAR` column cannot be written. |
| 11, 16, 23 | Every database exists, and can be created twice. An empty string in a partition column is not a null. |

In the repaired code it found that in dynamic mode a named partition kept its rows when the query had none. It also caught a mistake of the
repair itself, by which a program's writes saved no rows.

## What it leaves out

A first long run ended eight of its 256 sequences early, all because stock Spark failed. These are now kept out of the comparison:

- Stock Spark's cached queries break when their table is truncated or renamed, so its side uncaches the table first. Carpool's side does not.
- Its in-memory catalog loses the partitions of a renamed table, so its side repairs them. It crashes on `PARTITION (number = NULL)`, which is not drawn.
- Whether it shows a write to a DataFrame that was made earlier depends on its file caches, so such a frame is not read again.

It also found that [the default database had another name](bugs/default-database-is-called-pool.md).

The tables are small and no node fails: `carpool chaos` covers faults. Nothing is loaded or dropped from outside while a program runs.

## The long run

```sh
mvn -pl system-tests verify -Dtest=DifferentialTest -Ddifferential.seed=10 -Ddifferential.first=0 -Ddifferential.steps=320    # the first eight sequences
python system-tests/src/test/resources/differential/run.py ./carpool POOL --seed 10 --steps 10240 --lanes 5                    # all, on a pool that is up
```

Eight machines of 8 cores each ran 32 sequences on a pool of three nodes, in 7 to 11 minutes.

| Seed | Steps | Accepted | Differences |
|---|---|---|---|
| 10 | 10,240 | 9,774 (95%) | 0 |
| 11 | 10,206 | 9,715 (95%) | 1 |

Seed 10 had 1,497 queries, 975 overwrites, 849 loads and appends, and 263 SQL jobs. Of its 466 refusals, 442 were the mistakes and unsupported statements,
16 were `DROP DATABASE` of one with tables, and 8 were appends of Parquet whose `INT` column is a `BIGINT` in the table.

Seed 11 ran on a later build, with the reworked SQL jobs and restarts. Its one difference was in sequence 254: `DELETE` on a table with a `CHAR` column
failed with an internal error instead of its reason. That is fixed, and the sequence then passed; the others were not run again.

Seed 3001 ran after the rarer steps had been added: sequences 4 to 51, with 1,916 steps, of which 1,809 were accepted. Its one difference, in sequence 31, was
[a script's own time zone](bugs/python-times-shift-with-the-nodes-time-zone.md). No table differed.

Seed 60621 ran on a late build of 0.3.0. It was stopped for lack of time after 27 sequences, with 1,080 steps, of which 1,010 were accepted. It found no difference.
