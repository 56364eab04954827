# `lookup` on an RDD whose keys were enums found nothing

**How it showed.** After `reduceByKey` by an enum, `lookup` gave an empty list for each constant.

**Cause.** The shuffle routed an enum by its name, but `lookup` asked Spark's `HashPartitioner`, which used the enum's own hash code.

**Fix.** [That hash code is now the name's](rdd-key-with-none-or-enum-is-split.md), in the program's process too. The shuffle asks the partitioner like everyone else.

**Test.** `StockProgramsTest`, with `ProgramsWorld.java`.

**Cost.** None beyond that page's.
