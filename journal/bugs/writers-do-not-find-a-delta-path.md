# `insertInto`, `writeTo` and `REPLACE WHERE` did not find a Delta Lake table by its path

**How it showed.** These failed for ``delta.`/path` `` with `TABLE_OR_VIEW_NOT_FOUND`, though they work in Spark. `insertInto` also failed for any other table of Spark's own catalog.

**Found by.** A tester who compared programs with stock Spark.

**Cause.** A write's target is not a child of its plan, so the rule that sends such names to `spark_catalog` missed it. And Spark's `insertInto` reaches its own catalog only while that is the current one.

**Fix.** The rule covers the target too. For a table of Spark's own catalog, `insertInto` runs as the equivalent `INSERT` statement.

**Test.** `delta.py` in `TableChangesTest`.

**Cost.** None.
