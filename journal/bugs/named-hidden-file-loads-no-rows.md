# A file whose name starts with `_` loaded no rows

**How it showed.** `load --schema ... t _export.csv` stored no rows, and exited with 0.

**Cause.** Spark passes over such a file even if the path names it.

**Fix.** `Listing` refuses a file like that if it is not empty and the path or glob spells out its first character.

**Test.** `ExactLoadTest.aFileThatWouldBeMisreadOrPassedOverIsNamed`.

**Cost.** None.
