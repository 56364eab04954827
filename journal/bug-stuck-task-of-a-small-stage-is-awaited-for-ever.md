# Open: One sick node hangs a job for ever if it gets a trial map, or a task of any small stage

**How it shows.** A PySpark function blocks on one node of four, as on a hung mount, and is quick on the others. Every chunk has three holders. With `--coding 3` the job goes on without that node, and completes in 28 s. With the default, `auto`, the sick node gets one of the two trial maps. After 90 s the job has not started its first stage, though the other holders are idle. No timer is running that could end the wait.

**Cause.** `StragglerDetector.expectedMillis` in core/shuffle/src/main/java/carpool/shuffle/tasks/StragglerDetector.java says nothing until four tasks of the same scheduler have finished. So `TaskScheduler.chargeLag` never calls a task late in a stage of four tasks or fewer. `CodingPolicy` in spark/src/main/scala/carpool/spark/driver/CodingPolicy.scala puts such a stage, of two tasks, before every large coded stage.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** A task that is stuck on one node is awaited for ever if its stage is small, or is a trial of `--coding auto`. Restart that node, or give `--coding`.

**Test.** `known-bugs/run stuck-task-of-a-small-stage-is-awaited-for-ever` is expected to fail. [Its folder](../known-bugs/stuck-task-of-a-small-stage-is-awaited-for-ever/README.md) has the full description.
