# Open: A cancelled job's trial maps go on running, and later jobs wait behind them

**How it shows.** On a slow link, a streaming job with a stuck mapper starts with `--coding auto`, so two chunks are mapped on trial. `carpool cancel` returns, and the job is `cancelled`. Both mappers still run 20 s later. A query that took 2 s before has then not ended after 60 s, while `status` shows every node up and nothing else running. With `--coding 1`, which has no trial, cancel kills the mappers. A trial maps each chunk three times and retries failures, so a slow job holds these cores for a long time.

**Cause.** `SamplingRun.run` in core/shuffle/src/main/java/carpool/shuffle/tasks/SamplingRun.java keeps no handle on its `TaskScheduler`. `StageRun.cancel` in spark/src/main/scala/carpool/spark/driver/StageRun.scala stops only the shuffle, which does not exist yet.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** A cancelled job's trial maps run on. Give `--coding`, which needs no trial.

**Test.** `known-bugs/run cancelled-job-keeps-its-trial-running` is expected to fail. [Its folder](../known-bugs/cancelled-job-keeps-its-trial-running/README.md) has the full description.
