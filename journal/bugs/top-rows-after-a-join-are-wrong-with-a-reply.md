# The top rows of a ranking after a join were wrong when the join got a reply

**Found by** testing of requests and replies.

**How it showed.** A job joined on `(parcel, leg)` and kept `rank() OVER (PARTITION BY parcel ORDER BY leg) = 1`. It completed with 168,005 rows where 230,619 are right.

**Cause.** The merge join leaves its rows in the window's order, so Spark puts no sort beneath the partial `WindowGroupLimitExec`. A reply gives the rows in the table's order instead, and the limit kept whichever came first.
Nothing compared what an operator requires with what its child declares.

**Fix.** `Replies` adds every sort that an operator then lacks. And every rewrite of a physical plan now goes through `plan.rules.Checked`, which requires the same columns, no missing input, and every required order and distribution.
A join that is marked `isSkewJoin` declares no distribution, so `PlanFlaws` checks its sides apart.

Refusing the reply was the other choice. It would have changed the recorded choices of plans whose rows were right, such as those with a partial sort aggregate, and they would no longer replay.

The check at first failed sound outer joins without equal keys. `NestedLoops` declared that a partial aggregate needs all rows in one partition, which it does not. It now declares what it needs.
After that, the check passed the first plans of 2,426 queries from Spark's own tests of joins, windows, aggregates and subqueries.

**Test.** `RepliesTest.aRankingOrASortAggregateAboveAJoinGetsItsRowsInOrder` and `CheckedRulesTest`. The planted bug `reply-drops-a-needed-sort` is caught from the plan alone.
With both the fix and the check undone, the first test still passed, because its join cast a key and so kept the sort. It now has a join without a cast too, and then fails on wrong rows.

**Cost.** Such a job sorts each chunk once more. Each rule that changes a plan is followed by one walk over that plan.
