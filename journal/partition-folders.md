# Partition folders, and Hadoop's file systems

## Pruning

A segment lists the `key=value` folders that its rows came from, with their row counts. Rows keep their order, so that list says which chunks
hold which folders, and chunks need no statistics of their own. `PruneFolders` is a rule of the optimiser, not of the planner, so that a week of a large
table also gets a week's partition count and join strategy.

A scan's fingerprint names the chunks that are left. So an append of another day leaves a job's output standing. Jobs that shuffle
different days of one table by the same key share one stage over the days that any of them reads; each job's filter stays, so its bytes are the same.

## Where the chunks go

Pruning by itself undoes the placement: a batch's chunks are scattered through the table, and a week has only some batches. A model of the
grid code at r=4 on 2, 10, 3 nodes (192 batches; fitted splits, no framing; the whole table gains 4.0) gave, over weeks from all through the table:
chunks / the busiest node's load against its share / the worst gain.

| Table | Cut as any other | Each day cut by itself | Stripes (chosen) |
|---|---|---|---|
| 30 days of 7 MB | 200 / 1.70 / 2.2 | 5,760 / 1.00 / 4.0 | 768 / 1.10 / 3.7 |
| 30 of 100 MB | 352 / 1.58 / 2.8 | 5,760 / 1.00 / 4.0 | 2,940 / 1.01 / 4.0 |
| 365 of 1 MB | 260 / 4.71 / 1.3 | 70,080 / 1.00 / 4.0 | 1,152 / 1.79 / 1.6 |
| 365 of 30 MB | 352 / 5.07 / 1.4 | 70,080 / 1.00 / 4.0 | 6,468 / 1.17 / 3.2 |
| 365 of 300 MB | 2,256 / 1.99 / 2.1 | 83,220 / 1.00 / 4.0 | 17,840 / 1.04 / 4.0 |
| 365 of 3 GB | 21,880 / 1.37 / 3.4 | 128,480 / 1.00 / 4.0 | 41,584 / 1.01 / 4.0 |
| 365 of 80 GB | 580,268 / 1.07 / 4.0 | 600,060 / 1.00 / 4.0 | 600,060 / 1.00 / 4.0 |

A stripe is as many neighbouring folders as give every batch a chunk of about √(250 x the table's bytes). All stripes deal to the batches in
one order, in which each next batch is on the nodes that are furthest behind. So a week need not start where a stripe does. The one poor
case left is a week of 7 MB. The price is more and smaller chunks for a job that reads the whole table; that cost was not timed.

- The first version had chunks twice as large, and dealt a batch's second chunk after all the first ones. Only large batches have a second, so a
  stripe ended on the large nodes: 30 days of 100 MB had a load of 1.32, and 30 of 7 MB gained 2.7.
- Giving every chunk of a stripe some rows of each of its folders would code any filter perfectly, but prune only whole stripes. Not built.

An appended day that is too small for a stripe goes to a sample of the batches, another each night, in chunks of 32 KB.

## What trying it as a user found

- With `--schema`, a CSV file's first line was always dropped as a header. Now it is dropped only if it names the columns.
- Spark reads CSV by position, and escapes quotes with a backslash, as few other programs do. Both can give wrong values silently.
- Spark skips files that lie beside partition folders. `load` refuses.
- One day's folder had no `day` column, and its types were inferred afresh, so it could not be appended.

## `get` to Hadoop

Hadoop's client is among Spark's jars, which the command line does not load, so a child does this as it does `load`. Each file passes through the local disk,
where its digest is checked, and eight at most are there at once. It is verified by reading it back: file checksums differ between file systems, and
some have none. The folder is swapped by two renames rather than filled in place, so that no reader sees parts of two outputs. That is why it may hold nothing else.

## Which folders become columns

Folders named `key=value`, to any depth, become columns. So do those that the path itself ends in: `scans/day=2026-03-08` loads that day with its `day`.
A folder `key=` has the empty string. A program's write saves that as a null, so a dynamic overwrite of the nulls beside such rows is refused: name the rows with `REPLACE WHERE`.
Plain folders may lie above or below them, and a glob such as `'scans/*/*.csv'` gives the same columns.
As in a file, a value such as `zip=02134` or `month=03` makes the column a `STRING`, unless `--schema` says otherwise. So do `v=1.10`, and `v=1` beside `v=1.0`.
A file may have such a column too, if it only repeats its folder's value. If it has other values, `--option recursiveFileLookup=true` keeps those, and takes no columns from folders.
