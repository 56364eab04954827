# A refused retry of Monday took away Tuesday's complete run

**Found by** testing of the operator's tools.

**How it showed.** A program that appends completed under the run ids `monday` and `tuesday`. A retry of `monday` was rightly refused. After that, Tuesday's output could not be fetched, and Tuesday's night could be retried only by appending twice.

**Cause.** The refusal was a failed record of Monday's, which replaced Tuesday's record. The same took a failed script's progress, and the complete runs of the programs that needed the refused one.

**Fix.** If no job could start, the whole submission is refused and nothing changes. Otherwise the other jobs run as before, and those programs fail with Tuesday's run intact in their records.
A retry of Tuesday then keeps or resumes them.

Refusing every such submission as a whole was considered, and rejected: a user could then no longer finish Monday's other jobs.

**Test.** The tests of `RunIdTest` about a retry of an older run that is refused, and `ScriptRetryTest.theNextNightStartsAnewAndTheEarlierCanNoLongerResume`. That one and `aRefusedRetryOfAnOlderRunLeavesTheLaterRunOfItsDependents` were seen to fail without the fix.

**Cost.** None.
