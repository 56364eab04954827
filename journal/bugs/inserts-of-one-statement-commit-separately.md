# The INSERTs of one statement committed separately

**How it showed.** In `FROM open INSERT INTO archive ... INSERT OVERWRITE open ...` the second INSERT failed, and the first stayed. Running the statement again archived its rows twice.
An INSERT into another sink, such as JDBC, was also missing from the job's list of writes, and so the reference would have made it again.

**Cause.** Spark runs each INSERT as a command of its own, below a union. Each committed when it ended, and only a command at the root of a plan was recorded.

**Fix.** `MultiInsertExec` runs the commands, each recorded like any other. Their writes to the pool's tables wait in a `CatalogBatch`, which shows each the earlier ones, and commits them in one transaction.

**Test.** `CatalogTest.theWritesOfABatchAreMadeTogetherOrNotAtAll`, `TableChangesTest.aWriteChangesTheTableThatItNamedAsSparkWould` and `ProgramWritesTest.aFailedProgramListsWritesOfEveryKindAndTheReferenceRepeatsNone`.

**Cost.** A failed statement loses the work of all its INSERTs. One that goes [outside the pool](insert-outside-the-pool-commits-by-itself.md) still commits by itself.
