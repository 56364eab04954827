# A statement with several INSERTs lost the rows that it moved

**How it showed.** `FROM open INSERT OVERWRITE open ... INSERT INTO archive ...` succeeded, and the archived rows were in neither table.

**Cause.** Spark runs each INSERT as a command of its own, and the second was bound to the table as the first had left it.

**Fix.** `MultiInsert` refuses, before anything is written, a statement that overwrites a table which a later INSERT reads. After an append, later
INSERTs read the table as it was at the start. Two INSERTs into one table no longer take each other for another job. Letting the overwrite through
with fixed scans was rejected: an INSERT outside the pool commits separately, so a failure of the second would still lose the rows.

**Test.** `TableChangesTest.aWriteChangesTheTableThatItNamedAsSparkWould`.

**Cost.** The overwrite must come last. Stock Spark refuses such a statement too.
