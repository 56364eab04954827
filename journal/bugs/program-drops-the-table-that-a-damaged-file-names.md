# A program dropped the table that its damaged file named

**How it showed.** One bit flipped in a program's copy of a shipped file, from which it read the name of an expired table. `DROP TABLE` and `TRUNCATE` went to another table, and the job failed only at its end.

**Found by.** A tester of the fixes for programs.

**Cause.** The files were verified before each action, and those statements run none.

**Fix.** Shipped and added files are verified before each change to the catalog, and before each write that is recorded.

**Test.** `aProgramWritesNothingThatItReadFromItsOwnDamagedFile` in `DamagedScratchTest`.

**Cost.** Each such write digests the program's files. That shows if a program with large jars makes thousands of calls of Hadoop's `FileSystem`.
