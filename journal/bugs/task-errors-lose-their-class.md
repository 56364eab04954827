# An error in a task reached the program without its class

**How it showed.** `except ArithmeticException` or `except PythonException` around an action caught nothing, `getCondition()` was missing, and in a jar `getCause()` was null. A program that handles one kind of error took the wrong branch.

**Found by.** A developer, while comparing programs with stock Spark.

**Cause.** Only the error's message came back from the pool.

**Fix.** The task serialises what it threw, and the driver passes those bytes on unread. The program throws what Spark's scheduler would: the error itself if it has a condition, and otherwise a `SparkException` with it as the cause. An error that holds one of the job's passwords, is over 1 MB or cannot be serialised still comes as its message alone.

**Test.** `odd_actions.py` and `ProgramsWorld.java` in `StockProgramsTest`.

**Cost.** A failed task's result is larger by its exception.
