# An append added the files that a program had already saved

**Found by:** a review of the limits that the guides state.

**How it showed.** A program saved the rows of a folder as a table, and `load --append` of that folder added them again.

**Cause.** The table did not know what the program had read.

**Fix.** A save records a hash of each folder whose files its query reads (`QueryOrigin`), also through a cache. An append refuses a new file in such a folder while the table has rows that a program wrote. The folder of a new day needs no option.

**Test.** `TableChangesTest.anAppendDoesNotAddTheFilesThatAProgramHasSaved`. The failure was seen without the fix.

**Limits.** Rows that reach the table through an RDD, pandas or another table carry no trace of their files, and nor do those that earlier releases saved. [A later fix](append-doubles-what-a-program-checkpointed.md) covers them.

**Cost.** The record of a table has a new field, with a number for each folder. A late file in such a folder needs `--confirm-new`, even if the query had filtered that folder out.
