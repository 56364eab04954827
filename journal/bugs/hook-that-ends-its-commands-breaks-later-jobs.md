# After a hook that ended its JVM's commands, every later `foreach` failed

**Found by** the testing of programs' tasks.

**How it showed.** A task's shutdown hook destroyed `ProcessHandle.current().descendants()`. Later programs failed with "Stream closed" until the executors were restarted.

**Cause.** Those descendants included the watchdog of `ExecutorLease`, which was never started again, and the commands of other jobs.

**Fix.** `OwnCommands` shows a program only the processes that it has started. `ExecutorLease` starts another watchdog when its own has died.

**Test.** `OneExecutorTest.theTimersAndCommandsOfTasksEndWithTheirJob` counts the descendants that a task sees. Starting another watchdog has no test.

**Cost.** Starting a command in an executor takes a look at the stack.
