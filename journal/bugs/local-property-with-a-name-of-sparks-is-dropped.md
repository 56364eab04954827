# A local property whose name was in one of Spark's own groups did not reach the tasks

**How it showed.** After `sc.setLocalProperty("spark.task.batch", "7")`, a task's `getLocalProperty` gave null. So it did for such a name that was given to `spark.conf.set` before a query.

**Found by.** A developer, while comparing programs with stock Spark.

**Cause.** During a query Spark copies all its settings into the local properties, with ports and ids that differ in each try. They would keep a restarted program from reusing its stages, so Carpool left out every name in Spark's groups.

**Fix.** `LocalProperties` leaves out only Spark's own counters, and the copies of the context's settings and of the session's SQL settings. Tasks get those settings in other ways.

**Test.** `LocalPropertiesTest`.

**Cost.** Such a property is now part of a stage's id, like any other.
