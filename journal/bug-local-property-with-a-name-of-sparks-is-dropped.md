# Open: A local property whose name is in one of Spark's own groups does not reach the tasks

**How it shows.** After `sc.setLocalProperty("spark.task.batch", "7")`, a task's `getLocalProperty` gives null. That is so for names under `spark.sql`, `spark.task`, `spark.executor` and Spark's other groups of settings. Other names, such as `batch` or `spark.larkspur.batch`, do reach the tasks.

**Cause.** During a query Spark copies all its settings into the local properties, with ports and ids that differ in each try. They would keep a restarted program from reusing its stages, so Carpool leaves out every such name.

**State.** Open, and not tried.

**For users.** Give the property a name of your own.

**Test.** `known-bugs/run local-property-with-a-name-of-sparks-is-dropped` is expected to fail.
