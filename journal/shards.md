# Loading and checking in shards

## The problem

Three billion rows are 77 GB of Parquet. No machine of a rented fleet holds them, or job 23's output, and one loader would keep 200 machines
waiting. Appends from 200 machines would each give all 44,850 batches a chunk, come in any order, and be read by jobs one by one.

## Dividing the batches

| | |
|---|---|
| Loaders announce their rows, wait for each other, and cut exactly as one would | Exact for any sizes. But loaders that run one after another would wait for ever. Not built |
| Each deals large chunks to batches by chance, as `--chunk-size` does | With one chunk a batch, over a third of the batches get none. Not built |
| **Each cuts the whole load alike, and fills its own stretch** | Chosen. The first loader records the layout, a seed and its own size times the number of shards |

In `ShardsTest`, 200 loaders on 300 pairs give every batch its share to within 1%, with at most 199 more chunks than one loader would make.
The price is that unequal shards make unequal batches.

That caught the generator. Its scans thin out towards both ends of the log, so consecutive ranges of row numbers would be very unequal.
A shard is therefore 31 ranges, dealt in turn. Without shards it writes the same bytes as before, which we compared at 2 million rows.

## Committing

A stored shard is a document of its own, which daemons treat as a table and jobs do not see. So 200 loaders do not contend, and a shard is safe
when its loader has gone. Whoever finds all shards stored moves them into the table in one transaction, as **one segment**. A segment for each
would have repeated the layout 200 times, and let `drop --segment` remove a shard.

`--load-id` is required. Without it, the shards that a failed load left yesterday would complete today's. It also stays in the segment,
so a shard that is repeated after the commit adds nothing.

## Checking

The outputs' side is easy: each machine fetches every Nth file and sums its rows' hashes. DuckDB's side is not, since a window over a billion rows fits neither
the memory nor the disk of one machine. So each job runs unchanged on **slices** of its tables, by a key that `night/slices.ini` gives, and the results are
added up or merged. The self-test compares all 40 with the unsliced job, and plants nine kinds of wrong output.

We first had DuckDB generate the rows afresh for every slice, expecting the filter to make that cheap. It did not: a tenth of the scans cost
2.6 to 3.5 µs for each row of the whole table, against 4.7 for all of them, on an overloaded host. That would be some 250 core-hours for the night.
Now one pass keeps five slices on disk, with only the job's columns.

Floating-point values are compared exactly. Rounding before hashing only moves the boundary at which two values differ, and a tolerance on a column's sum
hides a wrong row among a billion. The night's jobs never add such values up. A second checksum leaves them out, so the verdict can say when only they differ.

## On real machines

174 loaders stored three billion rows in 45,023 chunks, in 46 to 72 s. [The page on that run](fleet.md) has the rest.

## What a sharded load promises

A shard is all the files at its path. On a shared file system, give each shard its own folder or glob: two shards that have the same file are refused,
as are two with a file of the same name and content.
Give all shards the same id and options, `--append` too, and give the next load a new id. They may run in any order, together or one by one. There can be 1,000.

- **Jobs see all of a load or none of it.** The shard that ends last puts the rows into the table, as one segment in the order of the shards' numbers.
  Until then the table is as it was. `carpool tables` lists the missing shards, and `carpool run` warns of them.
- **A shard can be run again** at any time, and never adds its rows twice. Once the load is complete, that does nothing if its files are unchanged, and is refused otherwise.
  The table remembers the id even when the rows are overwritten, replaced, or dropped by partition or by age. `drop --segment`, `TRUNCATE` and dropping the table forget it.
- **Stored shards wait** through restarts, and are repaired like tables, also when a node is drained or replaced. `carpool drop scans --load-id 2026-03-09` gives them up.
- **Make the shards about equally large.** The first to begin chooses the placement, as if all were like it, and each fills an equal share of the batches.
  So the table has no more chunks than one loader would make, but for one for each shard and folder. Unequal shards are stored correctly, but coding saves less, and the last shard says so.

Partition folders are pruned as in any load, but a single folder is spread less evenly over the nodes. A [recorded plan](../docs/recorded-plans.md) needs every file to have a path of its own.
