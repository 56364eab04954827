# A jar's static fields are checked where they are used

**The problem.** A jar's executor could end in eight ways, and only a lost driver and an ousted set were checked. Three releases in turn let a jar read 0 from a field that its tasks had set.

**The rule.** When a task ends in an executor whose classes may hold state, that executor tells the driver (`HoldsState`) before the result leaves. `ExecutorSets.stateOf` says that the state is lost if such an executor has ended and the daemon that started it has answered since.
No task is then given an executor of that set, and `StageHistory` ends the try, before and after each action. Neither asks why the executor ended.

| Option | Why not |
|---|---|
| A guard at each cause | That is what failed |
| The mark in each task's memo | Tasks that throw or are killed have none, so every failed action had to count as state. It is also read only at an action's end, when a `foreach` has already sent its wrong rows |
| Fail when a node goes down too | Spark goes on there, and nearly every Scala jar has a field that counts. One node's loss would fail the night |
| Keep the tasks off a node that has come back | It may be the only one that can read a chunk |
| Take a silent daemon for a node that is down | A pause of 20 s ends the executor's lease, where Spark would lose nothing. So a daemon's answers have a number that changes when it restarts |

**Cost.** A jar with such fields now fails when its executor crashes or runs out of memory, where Spark would go on with unset fields. With `--restartable` it starts again. A jar that keeps nothing is no longer failed after an action that it caught, or after it was ousted.
It fails too if any node is paused or cut off for 20 s while it runs an action's last tasks, because the lease then ends that executor. Spark would only wait. Keeping later tasks off that node would spare a cache, but would silently lose what the tasks there had collected, and was not built.
Each executor makes one more call to the driver.
