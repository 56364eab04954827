# A task went on beside its replacement, if only its node's daemon was silent

**Found by** the testing of this release's fixes.

**How it showed.** A `foreach` ran a slow command, and its node's daemon was paused. The task ran again elsewhere, and the first command then overwrote the result.
The same happened if only the daemon's port was cut off, or if the node shared its executor: the second attempt began after 23 s, and the first wrote on until the job ended.

**Cause.** The executor still reached its driver, so its lease was renewed. The driver's order to stop killed Python's worker, but not the worker's child.

**An attempt that fell short.** The executor looked in `/proc` whether its parent was stopped. That misses a daemon that hangs or is cut off, and the parent of a shared executor is no node's daemon.

**Fix.** The driver, which gives tasks up, now also says how long a lease lasts (`LeaseGrants`). For a node that it cannot reach, that ends 16.5 s after it noticed, and the tasks are given up after 20 s.
With the daemon's port cut, the first attempt's last write came at 19.7 s, and the second's first at 20.3 s.
`ExecutorMonitor` also waits for the lease's end before it drops an executor whose connection is stuck. That case comes from reading the code: a cut of 8 s did not show it.

**Tests.** `LeaseGrantsTest`, and `PausedTaskTest` with a paused daemon. Both cases of the first were seen to fail when `LeaseGrants` ignored a node's silence and kept no record of its grants. The second was seen to fail with the lease switched off.

**Cost.** A shared executor is killed, with all its nodes' tasks, if one of them is silent for that long while it has a task that may write. A stuck executor that lately had such a task is replaced up to 13 s later.
