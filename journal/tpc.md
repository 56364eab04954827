# Queries that nobody here wrote

Our planner's rewrites, sort, window operator and formats had met only our own queries. `tools/tpc` runs TPC-H and TPC-DS, as Spark's tests
spell them, on data from Trino's generators, and compares with stock Spark. The results are in [benchmarks/tpc-h.md](../benchmarks/tpc-h.md)
and [benchmarks/tpc-ds.md](../benchmarks/tpc-ds.md). We expected wrong answers, and the first run had none.

**Repeated column names.** Some of these queries return a name twice. Stock Spark refuses to write that to Parquet, and so did we. But a
job that is only a `SELECT` has no other way to show its rows, so the second `x` is now written as `x_2`.

**Ties.** Six TPC-DS results differ from Spark's in rows that tie in `ORDER BY`. Comparing sorted rows would hide a wrong order, and
leaving those queries out would hide anything. So Spark is asked again for its sort keys, without the limit, and each of our rows must be
among those that have the key of its place.

**What coding gains here** is less than in the night. In the first run of TPC-DS, 156 of the 195 MB sent were in shuffles that can't be coded: broadcasts
of small tables, and stages after the first join. TPC-H's small total is sharing's doing: most of its queries ride two stages.

**What went wrong** was the comparison itself. It ran its queries in a parallel stream and hung with no processor busy, probably because
Spark needed the same common pool. It has four threads of its own now.
