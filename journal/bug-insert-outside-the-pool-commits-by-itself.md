# Open: an INSERT outside the pool commits apart from the rest of its statement

**How it shows.** A statement inserts into one of the pool's tables and then overwrites a directory. The directory cannot be written, and the table keeps its rows. Running the statement again adds them twice. The job's error lists the first write, and a plain rerun is refused.

**Cause.** ZooKeeper shares no transaction with a file system or a database. Stock Spark commits every INSERT separately.

**What was fixed.** The earlier INSERTs used to commit before the rows for a path were computed, so any failure of that query left them. They now commit only once those rows are ready, just before the files are written.
`TableChangesTest.aWriteChangesTheTableThatItNamedAsSparkWould` shows it. A sink such as JDBC is written while its query runs, so nothing changes there.

**Attempts.** The INSERTs into the pool's tables [now commit together](bug-inserts-of-one-statement-commit-separately.md). Holding them back until the outside write has ended was rejected: if that write replaces the files that
the statement reads, a failure of the later commit would lose the rows, where now they are only repeated. No order is safe against a crash between two commits, and Spark's sinks cannot prepare a write and commit it later.

**Script.** `known-bugs/insert-outside-the-pool-commits-by-itself`.
