# `inputFiles()` failed on a Delta table that the program had read

**Found by** testing of programs that use Delta Lake.

**How it showed.** After a count of a Delta table, `inputFiles()` failed with "an RDD read a partition that it does not depend on".

**Cause.** `InputFiles` optimises the plan again under `Locally`, which meant both "leave the files in place" and "run jobs in this process". One of Delta's optimiser rules runs a job over the table's cached state, whose partitions are in the pool.

**Fix.** `Locally.planning` means only the first, and `InputFiles` and `MultiInsert` use it. Neither flag is inherited any more: a library's thread that was started under one kept it for ever.

**Test.** `TableChangesTest.programsWriteDeltaTablesSideBySideAndDoNotReadDeletedRows`.
