# A stuck task that may have side effects was awaited for ever

**How it shows.** A program's function blocks for ever in an action's last task, or in a write to a sink. Another run of the task would finish, but the job waits until it is cancelled.

**Found by.** A developer, while looking for hangs and needless failures.

**Cause.** Such a task never gets a speculative copy, and has no time limit.

**Options.** A copy would repeat the side effects. A limit on a task's time would fail long jobs. A limit on the CPU time of the task's thread would fail a Python function, whose thread only waits for its worker.
A threshold such as 1% of a core would fail a sink that sends one row a second.

**Fix.** `IdleTasks` fails the action, with no rerun, once nothing that could work for the task has run at all for `spark.carpool.task.idleTimeout`. It looks at the task's thread, at the threads that have the program's class loader, and at the executor's descendants.
The executor tells the driver, since a thread that reads a socket cannot be interrupted.

The default is an hour, where Hadoop has ten minutes, because a task that waits for a database's long statement is idle too. It cannot be told from a stuck one.

**Tests.** `IdleTasksTest`, and `StockProgramsTest.aScriptFailsRatherThanSplitAKeyOrShipADamagedFile` with a function that sleeps.

**Cost.** A task that waits in silence for over an hour now needs the setting. One that ends within six minutes is never looked at.

**Limits.** It errs towards waiting. A library's heartbeat, or another task's Python worker in the same executor, counts as work.
