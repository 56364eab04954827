# A task on a frozen machine can write after it wakes, unless the machine is fenced

**How it shows.** A node is paused while a task of a restartable program runs there. The job completes elsewhere. The node wakes, and the old task writes over the newer file. The program's own process could do the same, through `java.nio`, an open file or native code.

**Cause.** A paused process cannot stop itself, and runs for a moment before it learns that it was replaced.

**What was fixed.** The program's own processes now have a watchdog in another session (`ProcessTreeGuard`). It kills them if their driver does not run for 20 s, and a successor waits longer than that.
`ProgramWritesTest.aTryThatWakesFromAPauseLeavesItsSuccessorsFilesAlone` pauses two programs. One must have ended before the node wakes. The other has lost its watchdog, so it wakes, and its lease must hold it back. The cost is that a pause of 20 s ends a program even if ZooKeeper was paused too.

**Tasks have one too** (`ExecutorLease`). A task that may have side effects is run again only after 20 s of its node's silence. While an executor has such a task, it calls its driver every second, and tells a watchdog of each answer.
After 19 s without one, the watchdog kills the executor and its Python workers. That also stops a task on a node that is cut off. Before such a task starts, an executor that has had no answer lately asks first, since the task may have been replaced during a pause.
`PausedTaskTest` shows that the task's process is gone before its node wakes, and was seen to fail with the lease switched off. No test cuts such a node off. The cost is that call each second, and an executor's restart if its driver or its link stalls for 19 s.

The lease also ends if [only the node's daemon is silent](task-outlives-its-paused-daemon.md).

**What is left.** No watchdog helps where a whole machine is paused, since it wakes together with the writer. A check before each write only moves the gap to between the check and the write. Only the store that is written to can refuse a stale writer,
as Carpool's tables and its saves to paths do. Stock Spark has the same limit.

**Why no fix is complete.** Take a task whose next instruction writes to a store that Carpool does not control, such as a share or a database. In one run its machine loses power at that instant.
In another the whole machine is frozen there, as a suspended virtual machine is. The other nodes see the same silence in both runs, so they act alike.

- If they run the task again, the frozen machine can wake afterwards. Its next instruction is the write, so no code of Carpool's can run before it, and the store has no reason to refuse it.
- If they do not, no restartable program survives the loss of a machine, which is what `--restartable` asks for. Failing the job only leaves the second run to the user, and that run can be overwritten in the same way.

So it takes either a store that checks a token, or the power to switch the machine off. The script stops the watchdog too, as a frozen machine would.

**Fencing.** `$CARPOOL_FENCE_COMMAND` gives Carpool that power. `TaskScheduler` repeats a task with side effects only once the command has succeeded for its silent node (`Fencing`), and fails the job if it does not.
A node that answers the driver is never fenced, since it is not frozen and its watchdog works. A new driver does not know where an earlier try's tasks ran, so before it restarts a program it fences every node of that pod which is down.
The command gets 60 s, because Spark gives up a silent executor's tasks by itself after 120.

`RerunsTest.aLostTaskRunsAgainOnlyOnceItsMachineIsOff` and `FenceCommandTest` cover the rule. `PausedTaskTest` never reaches the command, because its watchdog stays awake and ends the executor first. That was first taken for a test of fencing, and it failed.
The script below was run once with a command that kills the frozen processes: the driver fenced that node alone, and the first task did not write. No test covers the fencing before a program's restart.

**Script.** `known-bugs/paused-task-writes-after-it-wakes`.
