# A multi-table insert on a lake read its own first insert

**Found by** testing of SQL scripts on a lake.

**How it showed.** `FROM (incoming LEFT ANTI JOIN known) INSERT INTO known ... INSERT INTO to_bill ...` exited with 0, and left `to_bill` empty.

**Cause.** `MultiInsertExec` ran each insert wholly before the next listed its files, and only the pool's own tables were bound to a snapshot.

**Fix.** `InsertOrder` runs last the inserts that change what the statement reads. It compares locations, so views and paths count too. `MultiInsertExec` lists
the later inserts' files before the first one writes, which covers two appends that read each other's targets. If an overwrite would still delete files that a
later insert reads, the statement is refused before it writes.

**Test.** `MetastoreTest.eachInsertOfAStatementReadsTheLakeAsItWasAtTheStart`. It was seen to fail without the fix.

**Cost.** Such a statement lists its tables' partitions once more. Stock Spark runs some of the refused statements, with a result that depends on where its plan has exchanges.
