# Open: The SKEW hint makes a correct job fail, on rows that the job has already filtered out

**How it shows.** A query keeps only the scans `WHERE scanner IN (SELECT scanner FROM modern)`, whose depots are numbers. It then joins on `CAST(s.depot AS INT)`. Without the hint it counts 5,000 rows. With `/*+ SKEW */` it fails with `CAST_INVALID_INPUT`, for the value `'n/a'` of a row that the `IN` removes. It fails on every run, and it begins to fail on the first night that such a row is loaded.

**Cause.** `SkewedJoins.cheapest`, in spark/src/main/scala/carpool/spark/plan/SkewedJoins.scala, leaves earlier joins out of the plan from which hot keys are sampled. The key, and any filter or projection above those joins, is then evaluated on rows that the joins would have dropped.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** With the hint `SKEW`, a join's key can fail on a row that the query filters out. Use `try_cast`, or leave out the hint.

**Test.** `known-bugs/run skew-hint-fails-on-filtered-rows` is expected to fail. [Its folder](../known-bugs/skew-hint-fails-on-filtered-rows/README.md) has the full description.
