# Open: `carpool reference` gives other rows, or fails, for a program that reads a table which it also writes

**How it shows.** One program appends 10 rows, saves the table's count, and appends 10 more. The job counts 10. Its reference exits with 0 and has other files, since it sees both appends at once. Another program saves a work table, reads it and drops it. Its reference fails: the table is not found. By hand, the reference also differed for a program that overwrites a table twice, overwrites a partition, or appends to a path that it reads. It was refused for a program that rewrites a table from itself, with advice to run the job again, which cannot help. The jobs' own outputs are right, so the check of P1 raises false alarms.

**Cause.** The reference makes no writes. `Tables.replay` and `isVisible` in spark/src/main/scala/carpool/spark/app/Tables.scala show it all that the job left in the pool at its end. `Desk.tableSegments` keeps only each table's last reading.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** `carpool reference` differs, or fails, for a program that reads a table which it also writes. The job's own result is not affected.

**Test.** `known-bugs/run reference-differs-for-programs-that-use-their-tables` is expected to fail. [Its folder](../known-bugs/reference-differs-for-programs-that-use-their-tables/README.md) has the full description.
