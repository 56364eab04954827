# Open: an INSERT outside the pool commits apart from the rest of its statement

**How it shows.** A statement inserts into one of the pool's tables, overwrites a directory, and then has a third INSERT, which fails. The directory stays, and so do the table's rows. Running the statement again adds them twice.
The same happens if a sink such as JDBC fails after an INSERT into a table. The job's error lists the writes that were made, and a plain rerun is refused.

**Cause.** ZooKeeper shares no transaction with a file system or a database. Stock Spark commits every INSERT separately.

**What was fixed.** The INSERTs into the pool's tables [commit together](bug-inserts-of-one-statement-commit-separately.md). Those before a write to a path used to commit before that write began, so they stayed if its query failed,
or its folder could not be written, or its format refused a column or an option. They now commit within the save's own commit, once its files are complete and synced and it holds the path's lock. Only the renames come after them.
If their commit fails, the path is not changed. `TableChangesTest.aWriteChangesTheTableThatItNamedAsSparkWould` shows it. The path's lock is held for one more transaction in ZooKeeper.

**Why it cannot be ended.** Two commits in two stores have an order, and the process can die between them. The tables go first, because the outside write may replace the files or rows that the statement reads:
in the other order a failure would lose those rows, where now they are only repeated. A database has a task's rows as soon as that task commits, and Spark's sinks cannot prepare a write and commit it later, so nothing can be held back there.
Keeping a path's files staged until the statement's last INSERT has run would mend the script's case, though not a crash or a sink. That was not tried.

**Script.** `known-bugs/insert-outside-the-pool-commits-by-itself`.
