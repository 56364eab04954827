# Two saves of one new table both added their rows

**How it showed.** Two overlapping `saveAsTable` or `writeTo(...).create()` calls both succeeded.

**Cause.** Spark plans the default mode and append mode alike, so both were treated as appends. So was a plain `CREATE TABLE`.

**Fix.** `SaveAsTable` notes the writer's mode on the plan, for Spark Connect too. Only append mode adds to a table that someone else has created
meanwhile.

**Test.** `TableChangesTest.aWriteThatAnotherOvertakesNeverLeavesTheRowsOfBoth`.

**Cost.** One more of Spark's methods is intercepted.
