# Nodes that only lag

**The problem.** With no fault, [one night in three](night-figures.md) on 40 nodes and an overloaded host pulled 122 MB where the others pulled 6, and one stage sent 1.9 times its computed load. That breaks P6.
Its logs were not kept. A node whose tasks are late, or whose executor misses a few pings, is set aside, and the driver then treated it exactly as a dead one.

`OverloadedHostTest` shows the same in simulated time. Twenty jobs read one shuffle on 40 nodes. In every 20 s, a random tenth of the nodes is six times too slow. In another case one large partition is slow wherever it runs.
It is far harsher than the real night, so it shows which ways lead there, and not which of them that night took.

**Wrong guess: that it was only the stealing.** An excluded node did lift the cap on [stolen tasks](task-stealing.md). But with that and the next rule fixed, the simulation still sent 2.1 to 6.3 times its load. Rows were sent again in all these ways:

| Way | What happens now |
|---|---|
| Each stage that read a shuffle had its own 3% for stealing, and no limit while any node was excluded. Each job stole to other nodes, and a whole share travels each time | All readers share one allowance, which ends at 1.35 times the shuffle's computed load (`ExtraFetches`). Only a node that has failed lifts it |
| A late task was copied to the partner, was late there too, and went to a third node. If both partners were excluded, all their queued tasks went elsewhere | Where several nodes lag, tasks leave their rows only within the allowance (`TaskPlacement`) |
| Tasks that waited behind another stage's long one went to any free core. This was the largest part in the simulation | Beyond the allowance they queue at another node that has their rows |
| A stage's first tasks skipped both partners if both were excluded | They are placed by the same rule |
| An excluded node was left out of rounds. Each receiver then pulled the rows that only it had mapped, and it pulled its own when it was back | A round needs only daemons, so it takes part |
| Each job chose another stand-in to write an excluded partner's replicas. Their fetches counted as the shuffle's | A node that has the rows stands in again. The bytes count as the output's second copy, like other replica writers'. That part changes the report, and not the link |

The driver also forgot who had fetched a share whenever the stage's runs were kept, because that was noted in an object which had just been copied.

| Other options | |
|---|---|
| Exclude later, or only for a second offence | A node that is slowed to a tenth would cost more, and an overloaded host would still get there. Not built |
| Exclude nobody once several nodes lag | Among 600 nodes, several are really slow. Not built |

| `OverloadedHostTest` | Times the computed load, with no allowance | With it | Seconds, with no allowance | With it |
|---|--:|--:|--:|--:|
| Nodes lag in turns, five seeds | 12.9 to 17.0 | 1.35 | 600 to 854 | 856 to 1,218 |
| One slow partition | 8.6 | 1.33 | 651 | 1,261 |

**P6 has a price in time there,** of 23 to 94%. But that simulation's link is infinitely fast, and where the link is what a night waits for, sending a shuffle 14 times would cost far more.
In `MulticastsTest`, leaving two late nodes out of a reply's rounds sent 1.7 times its load. Now nothing is pulled.

Two whole nights on 40 real nodes and 8 cores each excluded a sound node twice, and their pulls took no stage over 1.4 times its load.

**Frames can still break P6 there, for other reasons.** In one of those nights, senders on the overloaded host wrongly gave up multicast for some seconds, and a stage of 3.6 MB sent 2.3 times its load.
On a link of 10 Mbit/s the same stage sent 1.54 times its load, and one of 2.4 MB 1.7 times, with no pulls. That was probably frames that were sent again. [The first](bugs/one-deaf-receiver-sends-a-round-by-unicast.md) and [the second](bugs/slow-link-repeats-frames-beyond-the-load.md) have had fixes since.

**Limits.** One node that lags by itself counts as faulty. Its tasks go to its partner, or where there is none, to a node that fetches their rows, which in a pod of a few nodes can pass 1.5 times the load.
A task is also copied at any cost once it has run for 100 s plus 15 times its peers' time, and a queued one moves after five minutes or more. An executor that is silent for 15 s, or starts no task for 10 s, has failed.
