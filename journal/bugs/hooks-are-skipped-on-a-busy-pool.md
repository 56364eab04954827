# The shutdown hooks of tasks did not run on a busy pool, or after a failure

**Found by** the testing of programs' tasks.

**How it showed.** Tasks wrote through a buffered client that a hook closed. While another job held every core, the job completed with 500 of its 1,000 rows. If a task threw and the program caught that, no row arrived. A failed program's hooks never ran.

**Cause.** The hooks ran as a task, which needs a free core, and were given up after a minute. Only a task that succeeded told the driver of them, and only a program that succeeded had them run.

**Fix.** However a program ends, `TaskLeftovers` asks every executor through `ExecutorCall`, which needs no core. It waits for one that has hooks for as long as that executor lives.
It waits only 5 s for one that has reported none and does not answer. Such an executor still runs its hooks when it gets the call.

**Test.** `OneExecutorTest.theHooksOfATaskThatFailedRunToo`. The case of the busy pool has no test in the suite, and was checked with the script that found it.

**Cost.** Each program ends with two calls to each executor, and 5 s later while one of them is paused.
