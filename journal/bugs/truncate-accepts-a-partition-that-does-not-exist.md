# Fixed: `TRUNCATE TABLE ... PARTITION` accepts a partition that does not exist

**How it shows.** Spark fails with `PARTITIONS_NOT_FOUND`. Carpool accepts the statement, and removes no rows.

**Found by.** A tester, with the differential test: seed 9551, in one of 2,080 steps.

**Cause.** A table of the pool has no list of partitions apart from its rows.

**State.** Open, and no fix has been built. Refusing a partition without rows would also refuse a second `TRUNCATE` of one that was emptied, which Spark accepts. A fix has to record empty partitions in the catalog.

**Outcome.** The statement is now refused: see [the rule for writes](../lasting-writes.md).
