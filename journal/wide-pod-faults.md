# Losing a node of a wide pod

## The problem

On 150 nodes, one killed or paused large node may add at most 15% to a job, and the aim is 5%. [Mirrored pairs](mirrored-pairs.md) were designed for that,
since a partner has the same chunks, map outputs and inbox. But nobody had timed it. `tools/wide-faults` now strikes while a job maps, sends or reduces.

## Where the cost is

A first series had 40 nodes (4,24,12), 30M rows and 100 Mbit/s, on a host whose load was about 100. Its times mean little, but its bytes showed where to look.
Frames grew by at most 1%, and nothing was pulled: the partner does stand in. All the rest was copies.

| On 150 nodes | MB | Seconds of the link |
|---|--:|--:|
| The partner sends the lost node's frames, all of them, or works without it | 0 to 6 more | under 0.3 |
| The pair's part of the output has one writer left, so it is copied | 63 | 2.5 |
| After 10 s the store copies the earlier output that the node held | 63 | 2.5 |

The link is idle while a job reduces, so the copies of its output are free if they start early enough. Reading the code showed two places where they did not:

- **A part whose replica writer had been lost was noticed only at the stage's end**, when all else was done. `OutputCommitter` now looks twice a second.
- **A lost first writer's parts were written again**, on the partner that was already writing them as the replica writer. On a real node that is a third wave of tasks after two.
  The replica writer's part now counts as the result (`TaskScheduler.acceptResult`). A shared executor hides most of this, so the gain is reasoned and not measured.

Two other remedies were weighed and left:

| Option | Why not |
|---|---|
| Make the store's repairs wait for the job | Confirmed outputs would stay on one disk for longer. The cost grows with the outputs that a pool keeps: here it kept one. |
| Give up on a silent node sooner than 4.5 s | That wait is hidden unless the pause comes at the end of a phase, and on a full link a sound node can be silent for seconds. |

## Measured

Job 23 at 100M rows on 20,100,30, one pod with a shared executor, r=4, 200 Mbit/s, at `c5cd4d0`. The host had 32 cores and no other work, and the pool's folders were in memory.
These are all the runs after the warm-up, in their order, on one pool. Each fault lasted to the job's end. Every output had the same bytes, and DuckDB's checksum.
*Added* is over 78.0 s, the median of the five runs without a fault. Those map for about 22 s, send for 38 and reduce for 17.

| Fault | At second | Seconds | Added | Link MB | |
|---|--:|--:|--:|--:|---|
| None | | 88.3 | | 1,011 | The JVMs were still warming up |
| Killed while sending | 46 | 89.2 | **14%** | 1,134 | So were they here: the maps took 5 s longer, before the fault |
| Paused while mapping | 4 | 83.0 | 6% | 1,128 | |
| None | | 76.6 | | 998 | |
| Paused while sending | 40 | 80.0 | 3% | 1,006 | Flattered: see below |
| Killed while reducing | 69 | 78.6 | 1% | 1,059 | |
| None | | 78.0 | | 995 | |
| None | | 79.7 | | 1,011 | Meant as a kill while mapping, which did not strike |
| Paused while reducing | 68 | 77.9 | 0% | 1,059 | |
| Paused just before the end | 76 | 82.2 | 5% | 1,063 | |
| [Multicast stops](wide-pod-frames.md#multicast-that-stops) | 26 | 248.4 | | 5,191 | |
| None | | 77.1 | | 997 | |
| Paused as the sending ends | 59 | 81.1 | 4% | 1,130 | |
| Killed while mapping | 11 | 79.0 | 1% | 1,127 | |

**All eight faults are within 15%, and six within about 5%.** The other two came early in the series, when a run without a fault took up to 13% longer too. Each case ran once.

- **A mistake of the tool flattered one run.** Its victim was the partner of the one before. Outputs are stored under their digests, so the copies that it needed were already there.
  The tool now strikes another pair each time.
- The driver measures the link every ten minutes, and the tool took those 14 MB for the start of the sending. That is why one fault did not strike, and the first pause came early. The tool's threshold is now higher.

## What this does not show

The victim took no executor with it, and the host's cores were shared by all nodes. With real machines the partner reduces the pair's whole share, as it does anyway, but it also sends twice its frames through one card.
The victim never ran the driver or a ZooKeeper server. [Losing the driver](sick-nodes.md) costs about 25 s.

## Both partners, and a rack

`LostPairTest` kills both nodes of a pair while they reduce. The job completes with the right rows. `get` of an earlier output that those two had written fails, names them, and leaves no files,
and `run --again` makes it anew. `LostRackTest` destroys a rack of a pool that has a mirrored table, and loses nothing. [Chaos](chaos.md#wide-mirrored-pods) strikes pairs and racks under load.
