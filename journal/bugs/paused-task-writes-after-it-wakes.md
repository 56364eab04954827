# Open: a task on a paused node can write after it wakes

**How it shows.** A node is paused while a task of a restartable program runs there. The job completes elsewhere. The node wakes, and the old task writes over the newer file. The program's own process could do the same, through `java.nio`, an open file or native code.

**Cause.** A paused process cannot stop itself, and runs for a moment before it learns that it was replaced.

**What was fixed.** The program's own processes now have a watchdog in another session (`ProcessTreeGuard`). It kills them if their driver does not run for 20 s, and a successor waits longer than that.
`ProgramWritesTest.aTryThatWakesFromAPauseLeavesItsSuccessorsFilesAlone` pauses two programs. One must have ended before the node wakes. The other has lost its watchdog, so it wakes, and its lease must hold it back. The cost is that a pause of 20 s ends a program even if ZooKeeper was paused too.

**What is left.** A task is run again within seconds of its node's silence, so a watchdog would have to kill executors on every brief stall, or every failover would have to wait for it.
And no watchdog helps where a whole machine is paused, since it wakes together with the writer. A check before each write only moves the gap to between the check and the write. Only the store that is written to can refuse a stale writer,
as Carpool's tables and its saves to paths do. Stock Spark has the same limit.

**Why no fix is complete.** Take a task whose next instruction writes to a store that Carpool does not control, such as a share or a database. In one run its machine loses power at that instant.
In another the whole machine is frozen there, as a suspended virtual machine is. The other nodes see the same silence in both runs, so they act alike.

- If they run the task again, the frozen machine can wake afterwards. Its next instruction is the write, so no code of Carpool's can run before it, and the store has no reason to refuse it.
- If they do not, no restartable program survives the loss of a machine, which is what `--restartable` asks for. Failing the job only leaves the second run to the user, and that run can be overwritten in the same way.

So it takes either a store that checks a token, or the power to switch the machine off. The script stops only the node's processes, and a watchdog outside them could pass it.
That was not built: it would do nothing for a frozen machine, and has the costs above.

**Script.** `known-bugs/paused-task-writes-after-it-wakes`.
