# Idle nodes take queued tasks

**The problem.** On mirrored pairs, a node that is down leaves its partitions to its partner, which has their rows. With 60 reducers of 2 s on six nodes, the stage took 41 s on five, against 21 s, while four nodes idled for half of it.

| Option | |
|---|---|
| Weigh a pair by its live partners when partitions are dealt | It helps only if the node is down before the shuffle. And it deals whole shares, of which a node may have just one: another node would then have twice the work. |
| Give the absent node's partitions to all nodes as the stage starts | It fetches their rows again even where the partner, which must run them anyway as a replica writer, would have been in time. |
| **A node with a free core takes a task from the end of another's queue** | Chosen (`TaskStealer`). It treats lost, slow, excluded and absent nodes alike, and sends nothing until a core is idle. |

Only the last was built.

**Wrong guess: that stealing would be enough.** Small inputs share a task, so the partner had all its 20 partitions in one, and nothing was queued. So `TaskCutter` now cuts a node's excess over the median into small tasks while the pod
is short of a node, and does the same for inputs that are placed again. A healthy pod's tasks are cut as before.

**When a task moves.** Its wait is estimated from this stage's tasks ahead of it. It moves if its rows would arrive 1.5 s before that, at the link's rate and behind the rows of the tasks that have already moved. The cost counts whole shares,
since that is what travels, and so a node that has fetched a share is preferred for its other partitions. While no node has failed, moves may fetch only 3% of the stage's input: a coded stage sends about a fifth of it, and P6 allows half of that again.
Only tasks that have not started move, and never a replica, so nothing is repeated and no group of a code shrinks.

`SpreadingTest` has 400 partitions of 5 s on 20 nodes, in simulated time. With a node absent, lost in the stage or slowed to a tenth, the stage stays within 15% of its usual 100 s. Even shares would take 5% more. The case of 60 reducers has not been timed again on a real pool.

**Limits.** A task that is running on a slow node is copied only after three times its peers' time. So a stage that has one task for each core can still take four times as long, unless the partner is writing the same parts.
Copying sooner would repeat work in every stage that has some skew, and was not tried. Nodes that share an executor have one queue, and move nothing.
