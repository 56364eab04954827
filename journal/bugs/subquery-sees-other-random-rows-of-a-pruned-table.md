# A query and its subquery saw different rows of one random CTE

**Found by** testing of the plans that follow the rows.

**How it showed.** A CTE drew `rand(7)` for the rows `WHERE day = (SELECT max(day) ...)`. The main query and a scalar subquery got different totals from it.

**Cause.** Each reader of a CTE has its own copy of the plan. `PruneByRows` pruned the main query's copy but not the subquery's, and the chunks' new partition numbers seeded other values.
A broadcast of a small side, a split of a hot key and a reply could do the same, because the guards protected only copies with the very same columns.

**Fix.** `plan.rules.RepeatedReads` finds the samples, random values and row ids that a query computes twice from the same tables. Nothing beneath them is changed by the adaptive rules, and such a query gets no replies, stripes or fewer exchanges.
The same holds for a limit, a window or an aggregate that depends on order, such as a sum of doubles, if a subquery has one over the same tables. It applies from revision 4 of the planning rules, so earlier plans replay as they ran.

**Test.** `RepeatedReadsTest`, above each of seven rewrites.
Five of its cases were seen to fail with the fix undone. The random split did so only once its readers were two copies of a query, as those of a view are, and not one CTE.

**Cost.** Such a query reads the folders that a subquery or a join would have pruned, and its hot keys are not split. Pruning every copy alike would avoid the first, but subqueries are never planned again.
