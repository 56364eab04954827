# An overwrite ignored its own partitionOverwriteMode

**How it showed.** `INSERT OVERWRITE t WITH (partitionOverwriteMode = 'dynamic')` deleted every other partition.

**Cause.** The mode was taken from the session and the table alone.

**Fix.** The statement's option now decides first. `WriteOptions` refuses other formats' options that choose rows, such as `replaceWhere`. Spark
ignores the option of a DataFrame's `insertInto`. We follow it if it says `dynamic`, and refuse `static` where Spark would keep the other partitions.

**Test.** `TableChangesTest.aWriteChangesTheTableThatItNamedAsSparkWould`.

**Cost.** Writes with those options are refused.
