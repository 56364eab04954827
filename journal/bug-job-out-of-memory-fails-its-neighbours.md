# Open: Jobs that run out of memory kill executors again and again, until a sound job beside them fails

**How it shows.** On three nodes, a sound streaming job has long reducers. Beside it run two queries whose every map task runs out of memory. Each is tried again when it fails, as Airflow would. After 33 executor deaths, within three minutes, the sound job fails with "failed 16 times … ExecutorLostFailure". One such query, run twice, has also been enough. Beside a single run of it, which kills about 20 executors, a sound job of 40 s survived. The script showed it in only two runs of four.

**Cause.** `TaskRDD.blame` in spark/src/main/scala/carpool/spark/task/TaskRDD.scala holds an `OutOfMemoryError` against the node, so the guilty job gets 16 tries for each input. `TaskScheduler.count` in core/shuffle/src/main/java/carpool/shuffle/tasks/TaskScheduler.java charges every other task of that executor too, towards the same `MAX_FAILURES`.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** A job that keeps running out of memory can fail the jobs beside it. Don't retry it while they run.

**Test.** `known-bugs/run job-out-of-memory-fails-its-neighbours` is expected to fail. [Its folder](../known-bugs/job-out-of-memory-fails-its-neighbours/README.md) has the full description.
