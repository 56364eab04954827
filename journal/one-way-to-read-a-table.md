# A statement reads a table in one way

## The problem

The [lake's cache](lake-cache.md) decided for each scan whether it read the files or their copy. The two cut the rows differently, so sums of doubles and ties differ between them.
[A query missed its own maximum](bugs/query-that-fills-the-cache-misses-its-own-maximum.md), and [a `MERGE` doubled a key](bugs/merge-that-fills-the-cache-inserts-a-key-that-exists.md).

One decision needs all of a table's scans with their filters. But Spark optimises each subquery to its end before the statement's own rules run, and by then Iceberg has planned the subquery's scan.

## The options

Only the last was built. The others were rejected by reasoning.

| Option | What speaks against it |
|---|---|
| The first scan decides for the others | A later scan may be unable to read a copy, as under `uuid()`, and the first cannot be taken back |
| Read in place any table that a subquery reads | Every `MERGE` would lose the cache for its source, and so would many reports |
| Optimise the statement once to look, and again to plan | Delta Lake runs jobs while it is optimised |
| **Hide a subquery's scans until the statement is seen** | Those subqueries are optimised twice |

## How it works

In a subquery, `StatementScans` puts a leaf with the same columns in the place of each scan that might be cached. In the statement, `LakeCache` groups all scans by their table's location, and decides for each group.
Each scan is then replaced or put back, and Spark's own rule optimises the subquery again, as it does itself for the group filter of a `MERGE`. Delta's scans are not hidden, since Delta plans them only with the whole statement.

`CopyStore` fills what any of the scans lacks, and then chooses all their copies from one version of the catalog. So equal scans get the same chunks, even while another job fills the table. The statement counts as one use, with the bytes of its largest scan.

The target of a `MERGE`, an `UPDATE` or a `DELETE` is always read in place, although the statement may read a copy of that table elsewhere. Nothing is summed or ranked over the target's scan, so its order cannot show.

Delta Lake's `MERGE` runs several queries on its source. No rule sees them together, so they read in place. The one query in which Delta stores a source for the others may read a copy.

## The cost

A statement without a subquery on a large or listed table, or on a path that the job copies, is planned as before. No row is read or sent that was not before, unless one scan now takes the others with it to the lake.
