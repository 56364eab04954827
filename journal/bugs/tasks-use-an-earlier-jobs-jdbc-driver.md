# A job's tasks used the JDBC driver of an earlier job

**Found by** the testing of clients and connectors.

**How it showed.** One job shipped sqlite-jdbc 3.46, and the next shipped 3.36. The second job's rows came from 3.46.

**Cause.** Spark's `DriverRegistry` keeps the first driver of each class name for the life of the executor.

**Fix.** With `OwnJdbcDrivers`, a task makes its driver from its own program's classes.

**Test.** `ObjectStoreTest.aJobsTasksUseItsOwnJdbcDriver`.

**Cost.** A task constructs a driver object before it connects.
