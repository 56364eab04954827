# A resumed script doubled the rows of the partition that it overwrote

**Found by** the testing of clients and connectors.

**How it showed.** An `INSERT OVERWRITE` of a new partition of a managed table with a Hive SerDe was killed before the partition was registered. The pool resumed the script, which exited with 0, and the partition had each row twice.

**Cause.** Hive 2.3 empties only the folder of a registered partition, and Spark makes up for that only in external tables.

**Fix.** `MetastoreCalls` deletes that folder before Hive loads it, unless the source or another partition lies there. This covers programs and new runs too.

**Test.** `InterruptedWriteTest`, with a resumed script and with one that starts afresh.

**Cost.** Each such overwrite makes up to two more calls to the metastore.
