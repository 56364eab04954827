# An overwrite of a partition put other rows in the job's output

**How it showed.** A program that wrote 7 rows to an old partition had an output of 907 rows in two folders, and so gave no table.

**Cause.** The rows that it spared were published like a write of the program's own. So were writes that then failed.

**Fix.** `Writes` withdraws those from the output.

**Test.** `TableChangesTest.aProgramsOutputHasOnlyTheRowsThatItWroteAndDoesNotHideTheirTable`.

**Cost.** One more kind of request between a program and its driver.
