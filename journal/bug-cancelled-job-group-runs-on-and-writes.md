# Open: `cancelJobGroup` does nothing, so a cancelled write runs to its end and saves its files

**How it shows.** A script runs a slow write in a thread, under `setJobGroup`. Its watchdog calls `cancelJobGroup` with 30 s to go. The call returns without complaint, the write runs on, and its files appear. In stock PySpark the thread's action fails at once. If the action is stuck on a service that never answers, the script's own time limit cannot end it, and it holds one of the driver's four places for the night. `statusTracker().getJobIdsForGroup` is empty too.

**Cause.** `Internals.divert` in spark/src/main/scala/org/apache/spark/carpool/Internals.scala runs each action inside `submitJob`, so Spark's scheduler never knows of it. The scheduler's cancelling methods are not overridden.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** `cancelJobGroup` does nothing, so the write that it was meant to stop is made. Use `carpool cancel`.

**Test.** `known-bugs/run cancelled-job-group-runs-on-and-writes` is expected to fail. [Its folder](../known-bugs/cancelled-job-group-runs-on-and-writes/README.md) has the full description.
