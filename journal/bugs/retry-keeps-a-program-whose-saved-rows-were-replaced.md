# A retry kept a program although the table that it saved had been replaced

**How it showed.** A program overwrote a table, and a query that needs it failed. Someone loaded other rows under that name. The retry kept the program, and the query read those rows.

**Found by.** A tester of the operator's tools.

**Cause.** `SinceCompletion.tablesHaveLostRows` looked for the program's own rows only in the tables to which it had appended.

**Fix.** It is also refused if a table that it created or overwrote has rows, none of them its night's, and no other program of that night has saved to it. [A table that was emptied](retry-keeps-a-program-whose-new-table-was-emptied.md) has its own page.

**Test.** `ResubmissionTest.aProgramIsNotKeptIfOthersHaveReplaced…`.

**Cost.** A program that only deleted rows from a table of others, or altered it, may need `--keep` in a retry.
