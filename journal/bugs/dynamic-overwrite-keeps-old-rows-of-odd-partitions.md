# A dynamic overwrite kept the old rows of some partitions

**How it showed.** A partition whose value was not valid UTF-8, a date in October 1582 or Hive's name for a null got the new rows beside the old.

**Cause.** The keys went through Java objects, which changed them, and that name was kept as text.

**Fix.** The keys are read from the written parts as Spark's internal rows. Hive's name for a null is saved and matched as a null.

**Test.** `TableChangesTest.aWriteChangesTheTableThatItNamedAsSparkWould`.

**Cost.** The program's process reads the partition columns of its parts once more.
