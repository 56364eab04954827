# A task's command went on after its executor had died

**Found by** a script that was written for [a silent daemon](task-outlives-its-paused-daemon.md), when it killed the daemon instead.

**How it showed.** A `foreach` ran a command in a session of its own. The node's daemon was killed, its executor ended, and the task ran again elsewhere after 0.8 s. The first command wrote on beside the second.

**Cause.** The watchdog of `ExecutorLease` simply ended with its executor. Nothing knew the executor's orphans.

**Fix.** Each executor has a `ProcessTag`, which its descendants inherit. If the executor dies while it holds a lease, the watchdog kills every process that has that tag.
The first version of this fix looked for a variable, and missed a command that was started with an empty environment.
In the same script the first command's last write came at 0.4 s, and the second's first at 0.7 s.

**Test.** `PausedTaskTest.aTasksCommandEndsWithItsExecutor`. It was seen to fail with the lease switched off, and with the variable in place of the tag.

**Cost.** None while the executor lives.

**What it does not cover.** A host with a hard limit on file locks, where no tag can be set. The driver does not wait for the kill, so on a very busy machine the two attempts can overlap for a moment.
