# One pod of 600 nodes on 214 machines

## The problem

One pod of 600 nodes had run only on one host, with a shared executor and 30M rows. That fills 600 of the 44,850 batches. We wanted 600 real executors, every batch filled,
and outputs that another engine confirms. [earlier-benchmarks.md](earlier-benchmarks.md#one-pod-of-600-nodes-on-214-machines) has the results, and [docs/many-machines.md](../docs/many-machines.md) the steps.
Every figure is from one run, on virtual machines whose processors differ by up to a factor of two.
The earlier build was `1944aa7` with the first fix below. The later one was `81afddf` with the first two. No commit since has run at this size.

## The machines and the budget

We could rent 885 core-hours, and meant to keep 100. The 1,360 cores that the nodes claim would have used that up in 35 minutes. So the machines had about a third of those cores, which is the least that has the memory.

| | Machines | Nodes on each | Cores | GiB |
|---|--:|--:|--:|--:|
| Large | 40 | 3 | 5 | 20 |
| Mid | 131, and 3 with 4 cores for ZooKeeper | 3; two had 2 | 2 | 8 |
| Small | 40 | 2 | 1 | 4 |

| Core-hours | Planned | Used |
|---|--:|--:|
| The rehearsal, and DuckDB's answers | 135 | 123 |
| The full size, with room for a second try | 640 | 591, of which 69 to start the machines and about 100 for a night that was given up |

The driver was given a heap of 4 GB and each daemon 800 MB, since the planner had warned that the defaults were too small. In the night the driver kept at most 1.3 GB after a full collection.
The median daemon's peak was 0.9 GB resident, against 75 MB in the run on one host. No process ran out of heap.

## The rehearsal

It had 60 nodes on 22 machines of the same shapes, and a build without [codebooks](codebooks.md). The night at 100M rows took 411 s, at 1.07 times its computed load, and all 40 outputs equalled DuckDB's.
Job 23 at 300M rows took 125 s and 11.1 counted bytes a row. With a large machine destroyed in mid-shuffle it took 125 s again, and was right.

The data has hot keys, which grow with it: one customer has a tenth of all rows, and each hub about 4%. So we also ran jobs 25, 34, 35 and 36 with keys changed to make one partition as large as at full size.
They completed, and job 25's partition took 461 s. Their outputs were not checked.

**Wrong guess: that a tenth of the nodes and rows rehearses the shuffle.** The groups grow as the cube of the nodes. So with the same rows on each node, a unit is a hundredth of the size, and there are a hundred times as many for each node.

## What broke

**Two windows over one large partition ran out of memory.** In the rehearsal a task of job 36 failed on two nodes before it succeeded. A window kept a large partition in Spark's buffer, which by our reading cannot give its memory back
while it is being read. The next window then got none. Such a partition now goes straight to a file (`OverflowFile`). No task of the full night failed, with partitions ten times as large.

**Without multicast, every span was four datagrams.** A node sends spans for 22,000 groups in each stage, and hardly two have the same receivers. Job 23 at three billion rows got through that in 264 s. The night has
some twenty such stages, with spans of a few hundred bytes or less. A small node is in as many groups as a large one, so the small machines were the limit: the slowest sent 1,500 datagrams a second, and their nodes
kept dropping out of rounds. We reckoned over an hour, and gave the night up after eight minutes.

| Option | |
|---|---|
| Larger machines for the small nodes | A new start would have cost a tenth of the budget. |
| Fewer chunks | That changes the code which we came to measure. |
| **Copy each small span into a frame for each of its receivers** | Chosen (`FramePacker`). It is still encoded once, and counts once. Nothing changes where multicast works. |

Job 23 then took 187 s, though that build also had a faster driver and warm JVMs. **But its repairs rose from 0.4 GB to 10.0 GB**, and so its counted bytes from 11.6 a row to 14.5. We suspect that senders now outrun slow receivers, which
drop frames that they have acknowledged. We did not find out. The night's repairs were 3% of its bytes.

**The driver's loop fell behind.** In the first night it took up to 33 s to answer, mostly because it encoded each map's report again to count its bytes. That had just been [fixed](large-stages.md) for another reason, and the second night had the fix.
There the loop was still silent for over a second 29 times, once for 9.5 s, with twelve jobs and 3.7 million maps. Full collections of up to 4.6 s were part of that.

## The planner's prediction

It was written down before the first job ran. We told the planner 453 cores, which is the mid machines' ratio, and from the rehearsal a core speed of 0.8 and a network that carries 40 Gbit/s in all.
A network with no shared link would have made it predict copies of the outputs, where the driver has both partners write. Its model of codebooks was a first one. Today's gives 148 s and 7.3 minutes, and the same bytes.

| | Predicted | Measured | Error |
|---|--:|--:|--:|
| Job 23: seconds | 130 | 264, then 187 | -51%, -31% |
| GB sent | 123 | 138, then 145 | -11%, -15% |
| GB, counted | 30.9 | 35.0, then 43.7 | -12%, -29% |
| The night: seconds | 402 | 1,244 | -68% |
| GB sent | 252 | 376 | -33% |
| GB, counted, with output copies | 77 | 164 | -53% |

**Every figure misses its target.** These are the causes that we can show.

- **Rows grow with the table.** The sizes were measured at 10M rows, where a stored scan takes 19.7 bytes. At three billion it takes 22.7. Job 23's computed load was 9% over the prediction, and headers and repairs are the rest.
- **The night shuffled more than a hundred times its sample**: 153 GB uncoded, where the planner had 121. A chunk has only 22,000 rows, so partial aggregates shrink it less. Job 16's first stage took 4.4 GB, where ten times the rehearsal's is 1.7.
- **The planner does not model skew.** One pair's units are then far larger than the others, and coding gains nothing on them. Job 33's computed load by unicast was 4.6 times its uncoded bytes, where 2 is usual.
- **It does not price a datagram or a group.** Job 23 kept the machines busy for 18.5 and then 14.4 hours, against 9.1 predicted, and the night for 67 against 35. On one mid machine the tunnels took about a fifth of that.
- **One hot key held up the night.** Job 25's largest customer is one task of 100M rows. It fell on a small node and took 6.5 minutes. A small node runs one task at a time, and every job has a task there. No stage of any job finished for 4.5 minutes, and six did within ten seconds of its end.

## Still open

- Tasks that wait behind a long one are not moved to the node's partner, or anywhere else. Nor does a hot partition of a join go to a large node.
- Why frames are lost once small spans share datagrams.
- P6 fails for jobs with a few megabytes to shuffle, as their reports warn. Jobs 12 and 33 also missed it narrowly.
- After a restart of the whole pool, a mid node won the driver's election. We restarted its machine's nodes to move the driver.
- In the night, executors were taken for silent 328 times, and nodes for slow 72 times, and 15 times a daemon briefly did not answer. The machines were short of cores, so that may not happen on real ones.
- The destroyed machine had neither the driver nor a ZooKeeper server. None of this ran with multicast, or on a shared link.
