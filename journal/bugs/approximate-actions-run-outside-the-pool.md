# Approximate actions ran outside the pool

**How it showed.** `sumApprox` of a cached RDD of random numbers gave the sum of other numbers, and `countApprox` of a table failed.

**Cause.** These actions enter Spark's scheduler by `runApproximateJob`, which was not diverted.

**Fix.** It is diverted like any other job.

**Test.** `StockProgramsTest`, with `odd_actions.py`.

**Cost.** They ignore their timeout, and wait for the exact result.
