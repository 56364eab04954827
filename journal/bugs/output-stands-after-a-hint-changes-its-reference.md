# An edited job kept an output that differed from its reference

**Found by** testing of kept runs and reuse.

**How it showed.** A join whose filtered side was small got the hint `MERGE`. The report said that nothing had changed, but `get` and `reference` gave different files.

**Cause.** The hint did not change Spark's plan, by which the output was named. It did keep `SmallSides` from broadcasting the join later.

**Fix, test and cost.** They are those of [the added SORT BY](output-stays-unsorted-after-sort-by-is-added.md).
