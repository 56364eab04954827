# A task that threw an `Error` ended the job, although the program caught the failure

**How it showed.** A task threw a `ServiceConfigurationError`, or an `Error` of the program's own class. It was tried 16 times, and the whole job failed. Stock Spark throws a `SparkException` with that cause, and the program goes on.

**Found by.** A tester of programs.

**Cause.** Only a few kinds of `Error` were blamed on the program, and the others on the node.

**Fix.** Whatever a program's task throws is its own, except for Carpool's errors and those of the JVM itself. A stack overflow is the program's too, and now reaches it as the cause.

**Test.** `NoScale` in `ProgramsWorld.java`, which `StockProgramsTest` runs.

**Cost.** None.
