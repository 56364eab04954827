# One job's long task stopped every other job of the pod

**How it showed.** On five one-core nodes, a reducer with a hot key ran for seven minutes. A query of 2 s had not finished its first stage after 90 s, while four nodes were idle.

**Cause.** Every stage has a task on every node, and waits for all its replicas. A queued task was withdrawn only from a node that was unavailable, or that ran nothing at all.

**Fix.** `CoreUse` tells every stage which nodes have a free core, and for how long a node has started no task. After 30 s, plus three times what the stage's own tasks take, the node counts as held.
`TaskScheduler.leaveHeldNodes` then drops its queued replicas whose inputs have a result, and moves other tasks to a free core: on another holder, or on any node if all holders are held. The time is the node's, so
later stages wait only 3 s. After ten times as long, a busy node will do too. A task is moved only if `Task.preventStart` shows that it never began, so one with side effects cannot run twice.
A speculative copy gives up a core that another stage waits for, after 30 s at first and twice as long each time. Otherwise one long task and its copies could take a whole small pod.

**Rejected.** Treating a held node as unavailable. On a wide pod all of a node's cores often run tasks of several minutes, and one small query would have cost a large stage its replicas there.

**Test.** `LongTaskTest`, in the simulation.

**Cost.** A stage that goes on without a held node has fewer replicas, or fetches partitions again, so it sends more bytes. Running tasks are not ended for another job: if long ones hold every core of the pod, other jobs still wait, as in Spark.
