# Open: `take`, `first` and `show` compute partitions that Spark would skip

**How it shows.** A DataFrame's `take`, `first`, `head` or `show` fails on a bad row in its last partition, although the first partition has enough rows. So does an RDD's `take` or `first` if the RDD is cached. An accumulator or `observe()` also counts the rows of those partitions. Stock Spark tries the first partition alone, and goes on only if that has too few rows.

**Cause.** A limit is planned as a stage that takes the first rows of every partition. A cache is one stage, which runs as a whole when any of it is read.

**State.** Open, and not tried. A stage's output is accepted, kept and reused as a whole.

**For users.** Filter out the bad rows first, as an action on all the rows would need anyway.

**Test.** `known-bugs/run first-rows-need-every-partition` is expected to fail.
