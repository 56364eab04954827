# State inside the JDK was lost with an executor or a driver, without an error

**Found by** reading the limits that earlier fixes had recorded.

**How it showed.** A jar's tasks called `DriverManager.setLoginTimeout`. After the loss of an executor or of the driver, its next action read the default.

**Cause.** Only four of the JDK's setters counted as state, and only a lost driver was checked.

**Fix.** Any call of a static setter of the JDK, Spark or Hadoop outside `main` counts. [The check of static fields](../static-fields.md) covers a lost executor.

**What is left.** A node that goes down takes its executor's fields along, as on Spark. State that a task changes through a method of one of the JDK's own objects, such as `Logger.getGlobal().setLevel`, is not seen.

**Test.** `StaticVariablesTest`, and `ForeachTest#aJarGoesOnInANewExecutorOnlyIfItKeptNothingInTheOld`.

**Cost.** Each of a jar's classes is parsed once in each executor, until state is found. That was not timed.
