# Open: A coalesce of a shuffle and a table together fetches the shuffled rows again

**How it shows.** A job coalesces the `UNION ALL` of a `GROUP BY` and a plain table. On ten nodes its stage sent 2.7 times its computed load, and the report said so. The answer is right.

**Cause.** This is a part of [an earlier bug](bug-coalesce-sends-the-shuffle-again.md) that its fix left. A task that reads any chunk runs on a holder of its largest chunk, and its partitions are dealt without regard to that.

**What was tried.** Nothing was built. Running the task at its partitions' owner was rejected, because it would then fetch its chunks, which no figure counts. The partitions should go to the chunk's holder instead, which needs owners that are named and not dealt in turn.

**For users.** Coalesce each side before the union, or use `REPARTITION`.

**Test.** `known-bugs/run coalesce-of-a-table-and-a-shuffle-fetches-rows-again` is expected to fail. [Its folder](../known-bugs/coalesce-of-a-table-and-a-shuffle-fetches-rows-again/README.md) has the full description.
