# Open: One job's long task stops every other job of the pod, while the other nodes stand idle

**How it shows.** On five one-core nodes, a streaming job has one hot key, so one reducer runs for about seven minutes. A query that took 2 s before is submitted meanwhile. It has not finished even its first stage after 90 s. Four nodes are idle, each chunk has three holders, and `status` shows every node up. A task that loops for ever would stop the pod for ever.

**Cause.** `TaskScheduler.tick` in core/shuffle/src/main/java/carpool/shuffle/tasks/TaskScheduler.java withdraws a queued task only if its node is unavailable. `Pod.recordQueuedTask` benches a node only if it runs nothing at all. The hot task is not late either, since `StragglerDetector` allows time in proportion to its bytes. Every stage has a task on every node, and waits for all its replicas.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** One long task can stall the pod's other jobs. Spread a hot key with the hint `SKEW` or a combiner.

**Test.** `known-bugs/run one-hot-key-stalls-every-other-job` is expected to fail. [Its folder](../known-bugs/one-hot-key-stalls-every-other-job/README.md) has the full description.
