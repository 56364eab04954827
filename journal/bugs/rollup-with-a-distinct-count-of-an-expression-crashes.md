# ROLLUP with a distinct count of an expression crashed the planner

**Found by** testing of the plans that follow the rows.

**How it showed.** `count(DISTINCT CASE WHEN is_late THEN customer END) ... GROUP BY ROLLUP (hub)` failed with `IndexOutOfBoundsException: -1`, on a table of any size.

**Cause.** `DistinctsByGroup` took the `Expand` of grouping sets for that of several DISTINCTs, and looked up a key that is no column of it. An exception in any optional rule failed the job.

**Fix.** The rule requires that every key is a column of the `Expand`. An optional rule that throws, or that gives an invalid plan, now leaves the plan and the recorded choices as they were, and the driver logs a warning (`Checked`).
With Java's assertions on, as in the unit tests, it still fails the job. A sampling stage that fails also does, or a fault could choose the job's bytes.

**Test.** `AggregatesFromSamplesTest.groupingSetsMayCountTheDistinctValuesOfAnExpression` and `CheckedRulesTest`.
The test was seen to fail with the fix undone.

**Cost.** None.
