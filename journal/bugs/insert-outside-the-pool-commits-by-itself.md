# Fixed: an INSERT outside the pool commits apart from the rest of its statement

**How it shows.** A statement inserts into one of the pool's tables, overwrites a directory, and then fails in an INSERT to another directory, or in an overwrite of a table. The directory stays, and so do the table's rows. Running the statement again adds them twice.
The same happens if a sink such as JDBC fails after an INSERT into a table. The job's error lists the writes that were made, and a plain rerun is refused.

**Cause.** ZooKeeper shares no transaction with a file system or a database. Stock Spark commits every INSERT separately.

**What was fixed.** The INSERTs into the pool's tables [commit together](inserts-of-one-statement-commit-separately.md). Those before a write to a path used to commit before that write began, so they stayed if its query failed,
or its folder could not be written, or its format refused a column or an option. They now commit within the save's own commit, once its files are complete and synced and it holds the path's lock. Only the renames come after them.
If their commit fails, the path is not changed. `TableChangesTest.aWriteChangesTheTableThatItNamedAsSparkWould` shows it. The path's lock is held for one more transaction in ZooKeeper.

If a statement's only outside write is to a path, and only appends to the pool's tables follow it, those appends now run before it (`MultiInsert.withPathLast`). So a failure in any of its queries leaves nothing.
They read the tables as they were at the start in either order. The same test shows it. The cost is that those appends now stay too if the path's renames fail.

**Why it cannot be ended.** Two commits in two stores have an order, and the process can die between them. The tables go first, because the outside write may replace the files or rows that the statement reads:
in the other order a failure would lose those rows, where now they are only repeated. A database has a task's rows as soon as that task commits, and Spark's sinks cannot prepare a write and commit it later, so nothing can be held back there.
Two paths likewise share no commit: the renames of one can fail, or be cut off, after those of the other.
An overwrite of a table cannot be moved before the path as the appends are, because it may remove the rows that the path is to keep, and they would be lost if the renames failed.
Keeping every path's files staged until the statement's last query has run would mend the script's case, though not a crash, a failed rename or a sink. That was not tried: Spark's command expects its files to be in place when it returns, and then updates its catalog and caches.

**Outcome.** The statement is now refused: see [the rule for writes](../lasting-writes.md).
