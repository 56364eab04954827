# A task's command wrote after its replacement, if only the node's daemon was paused

**Found by** the testing of this release's fixes.

**How it showed.** A `foreach` ran a slow command, and its node's daemon was paused. The task ran again elsewhere, and the first command then overwrote the result.

**Cause.** The executor still reached its driver, so its lease was renewed. The driver's order to stop killed Python's worker, but not the worker's child.

**Fix.** `ExecutorLease` is not renewed while the daemon is stopped.

**Test.** `PausedTaskTest`.

**Cost.** An executor with such tasks reads one file in `/proc` each second.

**What it does not cover.** A daemon that hangs, or that alone is cut off. For those the driver would have to end the lease.
