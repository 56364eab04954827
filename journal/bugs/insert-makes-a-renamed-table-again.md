# An INSERT made a renamed or dropped table again

**How it showed.** An `INSERT` that overlapped a `RENAME` or `DROP` succeeded, and left a new table with only its own rows.

**Cause.** An append created any table that was missing.

**Fix.** Every write to an existing table requires, in its commit, a table with the same id, columns and definition.

**Test.** `TableChangesTest.aWriteThatAnotherOvertakesNeverLeavesTheRowsOfBoth`.

**Cost.** A night's write fails if its table was dropped or renamed after the submission.
