# A retry kept a program although others had emptied the table that it created or overwrote

**How it showed.** A program created a table with ten rows, and a query that needs it failed. Someone removed those rows with `drop --before`. The retry kept the program and exited with 0, and the query counted no rows.

**Found by.** A tester of the operator's tools.

**Cause.** `SinceCompletion.tablesHaveLostRows` took a table without segments for one that the program had left empty.

**Fix.** Every save leaves a segment, even if it has no rows. So the program is refused if such a table has none at all.

**Test.** `ResubmissionTest.aProgramIsNotKeptIfOthersHaveEmptied…`.

**Cost.** If `carpool drop` has removed all the segments of a table that the program had left empty, the retry needs `--keep`.
