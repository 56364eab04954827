# Repeating an earlier night's command destroyed a later night's output

**Found by** the testing of suspected losses and wrong answers.

**How it showed.** A program completed on Monday and on Tuesday. Monday's command was repeated, ran nothing and exited with 0. Tuesday's output was then gone.

**Cause.** A name has one record. To keep Monday's program, `LateRetry` put a record with no output in place of Tuesday's. A retried SQL job replaced it too.

**Fix.** `LaterOutputs` looks at the records that a retry is about to store, and refuses it without `--replace` if one takes the place of another run's output. A retry of `spark-submit` takes a free name, or stores nothing.
The first version let any retry with nothing to run exit with 0. But `run && get` then fetches Tuesday's rows for Monday. See [the options](../retry-options.md#a-late-retry).

**Tests.** `LateRetryTest.itReplacesTuesdaysOutputsOnlyOnRequest`, `RetriesTest.theCommandOfAnEarlierCompleteNightLeavesTheLaterOutput` and `RetryHistoriesTest`.

**Cost.** A late retry needs `--replace`, even if its programs had all completed.
