# Limit: A jar's cache holds copies of its objects, and not the objects themselves

**How it shows.** A task changes a cached object in place, or the function that made it goes on changing it. Later actions see the object as it was when the function gave it. And an object that records share with the rest of the program, other than a [constant](../../docs/python.md#caching), comes back as a copy, so `==` with the original is false. That is so for a member of a static array that has a null, of a static `HashMap` or of a broadcast's value, and for a singleton in a field that is not final. Stock Spark keeps the very objects, as long as their partition stays in memory and is read on the same executor.

**Found by.** A developer, while comparing programs with stock Spark.

**Cause.** A cached RDD is stored on the nodes as bytes, so that every reader on any node gets the same rows.

**State.** Open. Looking among the members of mutable static collections was ruled out: they depend on which tasks a process has run, so two runs of a task would write other bytes. Keeping the objects in the executor as well would give an answer that depends on where each task runs.

A Spark cluster has no one answer to copy. On stock Spark with two executors, the script's program found both of its 2 weights in grams, and after `coalesce(1)` only 1, since the other came from the second executor. Here a function is mapped on several nodes, which must give the same bytes, so such an answer would fail the job.

**Attempts.** Two were built in `CachedRDD.compute` and compared with stock Spark on the same jar. Neither was kept.

- *Fail if a task changes a cached object.* Each batch of records was serialised before and after the task had read it, and compared. That caught the change in place. But it also failed two programs that get Spark's answer today:
  one whose getter fills a field on first use, and one whose `reduce` adds into its first argument, which Spark allows. Their changes look the same as one that a later action relies on. It also serialised every record twice more for each read.
- *Keep the objects in the executor that first read them.* A later `filter` then saw the change, as in Spark. But after `coalesce(1)` only two of four objects had it, since the task ran on another node than one of the partitions.
  A change that is kept for some rows, depending on where tasks run, is worse than one that is never kept.

Neither made `==` true for a member of a static `HashMap`.

**For users.** Make new objects with `map` instead of changing cached ones, and compare with `equals`.

**Outcome.** This is a stated limit in [the guide](../../docs/python.md).
