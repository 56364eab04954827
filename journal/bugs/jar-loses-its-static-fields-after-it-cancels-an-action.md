# A jar lost its static fields after it cancelled an action

**Found by** testing of PySpark programs, jars and notebooks.

**How it showed.** A cancelled task ignored its interrupt for 20 s. The pool replaced its executor, and the next action read 0.

**Cause.** `TaskReaper` did not ask whether the executor held state.

**Fix.** An executor that holds state is not replaced. [The check of static fields](../static-fields.md) covers every other way in which it can end.

**Test.** `ForeachTest#aJarKeepsItsStaticFieldsThroughASessionAChangedFileAndACancellation`.

**Cost.** As on Spark, such a task keeps its core until it or its program ends.
