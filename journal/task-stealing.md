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
since that is what travels, and so a node that has fetched a share is preferred for its other partitions. While all nodes are available, moves may fetch only 3% of the stage's input. Until one has failed, all of a shuffle's readers also [share what P6 allows](lagging-nodes.md).
Only tasks that have not started move, and never a replica, so nothing is repeated and no group of a code shrinks.

`SpreadingTest` has 400 partitions of 5 s on 20 nodes, in simulated time. The stage usually takes 100 s. It takes 110 s with a node absent or slowed to a tenth, and 105 s with one lost in the stage.
No schedule of whole partitions on 19 nodes is shorter.

## A night of stages

**Wrong guess: that one long stage stands for a night.** By default a stage has one partition for each core, and several stages run at once. `NightWithAFaultTest` has ten minutes of those on 40 nodes, four at a time.
There a lost node cost 27%. Cores fell idle only when every running stage was waiting for the partner. Its last tasks then moved, but ran while all other nodes idled, and this recurred every four stages.

So the tasks that `TaskCutter` has cut as a node's excess now move as their stage starts, to the nodes with the fewest tasks of any stage for each core (`TaskStealer.spreadExcess`). The gain is the difference between the two queues,
at the mean time of recent tasks, and it must still exceed the time to fetch the rows. Only a pod that is short of a node does this.

| Added to a night of 601 s | Absent | Lost at 151 s | Slowed from the start | Partitions fetched, if absent |
|---|--:|--:|--:|--:|
| Only idle nodes take tasks | 27.5% | 20.8% | 27.5% | 87 |
| The excess also moves, once it has been queued for a second | 25.9% | 19.9% | 25.0% | 90 |
| **It moves as its stage starts** | 3.4% | 3.3% | 5.9% | 116 |
| Even shares | 2.6% | 1.9% | 2.3% | 117 |

A second's delay undid nearly all the gain, because the next stages' tasks had been queued meanwhile. The simulated executors take tasks in the order of arrival, while real ones go by priority, so it would matter less on a real pool.
With four partitions for each core, an absent node's cost fell from 5.8% to 3.4%.

**Limits.** A task that is running on a slow node is copied only after three times its peers' time. So a stage that has one task for each core can still take four times as long, unless the partner is writing the same parts.
Copying sooner would repeat work in every stage that has some skew, and was not tried. Nodes that share an executor have one queue, and move nothing.
