# Pods at work: the leader, and executors that nodes share

One code over 600 nodes sends more than no code (DESIGN.md's table; not reproduced), so a job runs in one pod. That leaves three
questions: who hands jobs to pods, what happens when a pod fails, and how 600 nodes fit one host for testing.

## The leader is whichever driver has the lowest pod

| Option | Why not |
|---|---|
| The client picks pods when it submits | A night must outlive its client, and something must move jobs later. |
| A daemon, by election | It has no Spark, so it can't tell which jobs share a shuffle. |
| Pods take jobs from a queue when they are idle | Balances well, but sharers would be split by chance, and a shared stage is planned for all its jobs at once. |
| **A driver, without an election** | Chosen. |

These were weighed, not built. A driver that takes jobs keeps an ephemeral entry, and the one with the lowest pod acts as the leader.
It needs no fence. A *posting* is a compare-and-set on the job's record, and only the posted pod's driver may write that record, so of two
leaders one loses, and a pod that wakes from a pause finds that the job is no longer its own. A pool of one pod takes the same path.

The leader knows jobs and pods. Chunks, units and frames are each pod's own business, and accepted roots are keyed by pod: with one key for
the pool, a pod that finished a stage would have forgotten the roots that another was still using.

## Sharers stay together while the link is the limit

Sharing is transitive: a join shares one input with some jobs and the other with others. Keeping every such group whole can leave most pods
idle. `Spread` places jobs greedily under a cap on each pod's work, tries a range of caps, and keeps the one for which the
later of the link and the busiest pod ends first. Its estimates come from the plans alone, and are rough.

All pods use one link, so only the leader gauges it, and it posts each pod an equal share to price r with. On the link itself, fairness
is that of [congestion control](congestion-control.md): by sender, and pods have about as many senders each.

## When a job moves

| What the leader or the driver sees | The job moves |
|---|---|
| Under half of the pod's cores are members | 10 s later |
| The pod has no driver | After 90 s: a new driver is quicker than that, and keeps the map outputs |
| A program failed through its driver's node | At once, three times at most: see [out-of-reach.md](out-of-reach.md) |
| The pod's driver has tried every node that could do a task | At once, to at most three other pods, and then it fails |

A job that moves keeps its partition count, so its bytes are the same. A pod that does not store a table borrows its chunks, uncoded.

A pod on fewer than three machines can't keep an output on two after losing one. Its driver therefore also watches a few *neighbours*,
nodes of other pods on other machines, which take second copies and do nothing else. It chooses again at each change of the pool.

## Crews

An executor idles at 250 MB and a driver at more, so 600 and 40 of them don't fit in 128 GB beside the daemons. A *crew* is one driver and one
executor for several whole pods. Each task still works as one node, on its files and through its daemon, and at most as many at once as
that node has cores.

The obvious way was to have some node's daemon start the shared processes. But then killing that one node stops ten pods. So a crew has
a small daemon and a process group of its own, and its nodes keep only what is theirs alone.

A crew changes what is measured. Spark's code crosses the link once a crew, not once a node; the JIT warms once; and spills go to the crew's
folder, outside any node's disk budget. Shuffle bytes are not affected.

## What stopped the first 600

Not memory, as we had expected, but thread ids. A daemon had 62 threads, most of them asleep: one for each chore and each watch, and pools
that started a thread for every task until they were full. Linux's `pid_max` was 32,768, so the start failed before the last nodes were up,
and for some seconds nothing else on the host could start a thread either. Asking operators to raise the limit would have been easiest. Instead,
work that mostly waits now borrows its threads from one supply (`Threads`). With 600 nodes at work the whole host then had at most 23,700 in
samples 15 s apart, some 6,000 of them other programs'.
