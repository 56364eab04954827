# The planner

## The problem

Pod size, copies and r trade the link against disks and cores, and the best choice turns with each. At 60 TB none can be found by trying,
and a plan for 1,000 nodes cannot enumerate batches. And a planner with rules of its own would predict a system that does not exist.

## The model

It takes a night's sizes from `carpool report --sizes`: each stage's bytes, and its tasks' processor time for one pass. It then makes the
running pool's decisions **by the pool's own code**: `Pods.divide`, `Layout.choose`, the leader's `Spread`, and `Prices` for r and twins.

| | |
|---|---|
| A stage's link bytes | its bytes x the code's closed-form load x `wire_factor`, plus 100 bytes a chunk and node, plus `stage_bytes_per_node` |
| Its processor time | its tasks' time x r x `cpu_factor`, plus `stage_cpu_seconds_per_node` |
| Core time C | the busiest pod's, or all pods' over the hosts' real cores if that is longer; divided by `busy_share` |
| Makespan | (L^p + C^p)^(1/p) for link time L. p is 1 for one job, and nears `overlap` with many at once |
| Disk | tables, two copies of all outputs, and the map outputs and inboxes of each pod's twelve heaviest jobs |

The longer of L and C would not do: the headline night had 68 s of link and 100 s of cores, and took 121 s. Nor would their sum.
The real cores matter little in these runs (32 against the 34 claimed), but 600 nodes on that host claim 1,360.

## What it was fitted to, and what it predicts

`tools/plan-check` prints this table, with every other run that it can model. `tools/plan-check 6,7,8,9,17,23` made the fit, by least
squares on those lines of [results.jsonl](../benchmarks/results.jsonl). They are only four different runs, for six constants.
The sizes in [benchmarks/sizes](../benchmarks/sizes) come from further runs, uncoded and on an unlimited link, whose link bytes and makespans were not used.

| Line | Commit | Run | Use | Link MB | Predicted | Error | Seconds | Predicted | Error |
|---:|---|---|---|---:|---:|---:|---:|---:|---:|
| 6 | 2549aed | night, 30M rows, 2,10,3, 202 Mbit/s, r=auto | FITTED | 1715 | 1741 | +2% | 121 | 123 | +2% |
| 7 | 2549aed | night, 30M rows, 2,10,3, 202 Mbit/s, r=auto | FITTED | 1715 | 1741 | +2% | 123 | 123 | +0% |
| 8 | 2549aed | night, 30M rows, 2,10,3, 202 Mbit/s, r=auto | FITTED | 1715 | 1741 | +2% | 119 | 123 | +4% |
| 9 | 2549aed | night, 30M rows, 2,10,3, unlimited, r=auto | FITTED | 4606 | 5952 | +29% | 79 | 78 | -2% |
| 12 | a4cde13 | terasort, 10M rows, 0,16,0, 100 Mbit/s, r=1 | held out | 1909 | 1904 | -0% | 168 | 155 | -8% |
| 13 | a4cde13 | terasort, 10M rows, 0,16,0, 100 Mbit/s, r=2 | held out | 897 | 891 | -1% | 85 | 74 | -13% |
| 14 | a4cde13 | terasort, 10M rows, 0,16,0, 100 Mbit/s, r=3 | held out | 834 | 827 | -1% | 81 | 70 | -13% |
| 15 | a4cde13 | terasort, 10M rows, 0,16,0, 100 Mbit/s, r=4 | held out | 523 | 511 | -2% | 59 | 45 | -24% |
| 16 | a4cde13 | terasort, 10M rows, 0,16,0, 100 Mbit/s, r=auto | held out | 523 | 511 | -2% | 59 | 45 | -24% |
| 17 | 61a88c7 | night, 10M rows, 2,10,3, 100 Mbit/s, r=4 | FITTED | 631 | 631 | +0% | 76 | 72 | -5% |
| 23 | 61a88c7 | night, 5M rows, 2,10,3, unlimited, r=auto | FITTED | 1109 | 1089 | -2% | 34 | 33 | -0% |
| 49 | 8eb4d25 | night, 10M rows, 2,10,3, 290 Mbit/s, r=1 | held out | 1982 | 1915 | -3% | 72 | 63 | -12% |
| 50 | 8eb4d25 | night, 10M rows, 2,10,3, 340 Mbit/s, r=1 | held out | 1979 | 1915 | -3% | 65 | 58 | -10% |
| 51 | 8eb4d25 | night, 10M rows, 2,10,3, 340 Mbit/s, r=auto | held out | 696 | 717 | +3% | 55 | 53 | -4% |
| 52 | 8eb4d25 | night, 10M rows, 2,10,3, 340 Mbit/s, r=2 | held out | 1082 | 1009 | -7% | 53 | 53 | +0% |
| 53 | 8eb4d25 | night, 10M rows, 2,10,3, 340 Mbit/s, r=4 | held out | 619 | 631 | +2% | 57 | 60 | +6% |
| 55 | 8eb4d25 | night, 10M rows, 2,10,3, 1360 Mbit/s, r=auto | held out | 1478 | 1979 | +34% | 46 | 43 | -5% |
| 56 | f275fc8 | night, 10M rows, 2,10,3, 1360 Mbit/s, r=auto | held out | 1451 | 1979 | +36% | 50 | 43 | -13% |
| 57 | f275fc8 | night, 10M rows, 2,10,3, 118 Mbit/s, r=1 | held out | 1941 | 1915 | -1% | 140 | 133 | -5% |
| 58 | f275fc8 | night, 10M rows, 2,10,3, 118 Mbit/s, r=auto | held out | 636 | 654 | +3% | 70 | 64 | -8% |
| 59 | f275fc8 | night, 10M rows, 2,10,3, 1360 Mbit/s, r=1 | held out | 2042 | 1979 | -3% | 42 | 43 | +4% |
| 60 | f275fc8 | night, 10M rows, 2,10,3, 118 Mbit/s, r=4 | held out | 614 | 631 | +3% | 64 | 68 | +6% |
| 61 | f275fc8 | night, 10M rows, 2,10,3, 472 Mbit/s, r=1 | held out | 1958 | 1940 | -1% | 52 | 50 | -3% |
| 62 | f275fc8 | night, 10M rows, 2,10,3, 472 Mbit/s, r=auto | held out | 698 | 739 | +6% | 50 | 52 | +4% |
| 63 | f275fc8 | night, 10M rows, 2,10,3, 472 Mbit/s, r=2 | held out | 1075 | 1067 | -1% | 48 | 50 | +4% |
| 64 | f275fc8 | night, 10M rows, 2,10,3, 30 Mbit/s, r=4 | held out | 615 | 631 | +3% | 174 | 172 | -1% |
| 65 | 3dd5a4f | night, 10M rows, 2,10,3, 1360 Mbit/s, r=auto | held out | 2035 | 1979 | -3% | 52 | 43 | -17% |
| 66 | 3dd5a4f | night, 10M rows, 2,10,3, 118 Mbit/s, r=auto | held out | 637 | 654 | +3% | 72 | 64 | -11% |
| 67 | 3dd5a4f | night, 10M rows, 2,10,3, 472 Mbit/s, r=auto | held out | 837 | 739 | -12% | 53 | 52 | -2% |
| 70 | 5cc61b0 | night-no-share, 3M rows, 80,400,120, 400 Mbit/s, r=4 | held out | 380 | 400 | +5% | 60 | 48 | -20% |
| 72 | 5cc61b0 | night-no-share, 3M rows, 80,400,120, 400 Mbit/s, r=4 | held out | 379 | 400 | +6% | 58 | 48 | -17% |
| 74 | 5cc61b0 | night-no-share, 3M rows, 80,400,120, 400 Mbit/s, r=4 | held out | 380 | 400 | +5% | 57 | 48 | -16% |

**Of the 26 held-out runs, 23 are within 10% and 25%**, two of them barely. They are three experiments, with some repeats: TeraSort, on another pod than any
that was fitted; the night at other rates and values of r; and 40 pods on one host. Six later runs of the headline night repeat a fitted one, and are not
counted: they are within 3% and 5%.

- **Lines 55, 56 and 67 miss, all in the bytes of `auto`.** The first two ran with earlier [prices](choosing-r.md), which coded at 1,360 Mbit/s; the planner
  uses today's, as line 65 did. Line 67 has no such excuse: the driver coded less than the planner expected.
- **Six hundred nodes are predicted 9 to 12 s short**, much like the TeraSorts.
- **Every TeraSort is predicted 11 to 15 s short.** We suspect a first job's planning, compiling and sampling, which nothing overlaps.
  The model has no such term, and we did not add one after seeing it.
- **One change came after seeing that table.** The first fit put `wire_factor` at 1.00, which no link allows and which would have flattered
  a large night. Its floor is now the design's 1.02, where it rests. Before, the TeraSorts' errors were -2 to -4% and -10 to -25%, and one missed.
- **On an unlimited link its bytes are wrong**, by up to 62%: the driver decides by the rate that loopback happened to give. Those bytes were
  left out of the fit.
- **The 5M-row nights whose link was changed under the pool** misled the driver, and are not counted. Of the 15 with a link rate, 10 were
  within 7% in bytes; the others were predicted 10, 11, 12, 20 and 42% low.
- **Two pods** (2,8,2 with `--pods 2`, 10M rows, 100 Mbit/s, r=4, after the fit): 248 MB predicted and 238 MB sent. That host was overloaded,
  so its 63 s against a predicted 80 says little, and the run is not in the file. No run on several machines has been compared.

## Wrong guesses

These figures are from before the planner [counted disks](planner-disks.md), and before mirrored pairs.

- We expected 40 pods at r=4 to win at Larkspur. At 100 Gbit/s they take 12.4 h against 4.0 for one pod at r=2: a job cannot use more
  cores than its pod has, and jobs in different pods share nothing. Small pods win only on slow links ([the projection](../docs/larkspur.md)).
- We expected the tables' copies to fill the disks. On a mid node in that plan they take 124 GB, and shuffles 780.
- The first peak of disk use took the twelve jobs with the most bytes. Most of them share one stage, so it was 189 GB instead of those 780.
- The first limit is not a code's but the driver's: chunks x partitions is the square of a table's size. The planner flags it and does not
  price it, since a night past it does not run at all. [Larger chunks and fewer partitions](large-stages.md) have since moved it.

## Its own cost

`carpool plan` on 130, 670 and 200 nodes with the 60 TB night took 3.8, 4.5 and 4.8 s and 622 MB, JVM included, on a host with a load
of 90. It tries four settings for each number of pods, in steps of an eighth.

## Fine points of the planner's inputs

`disk_speed`, `disk_seeks` and `card` are optional. Without them the plan still counts what the disks read and write, but not the time that this takes.
Give `disk_seeks` for spinning disks. The count of seeks is a lower bound, since it leaves out those between tasks that read long files side by side.

With four copies, the planner compares the grid or the complete code with mirrored pairs. Pairs gain 2, where the others gain 3 or more. But with pairs
a large output's second copy is free, and a pod can have hundreds of nodes. So the night's mix of outputs decides, and the answer is printed as options of `load`.

A sample is too small to spill, and the report does not say which columns each job reads. So a job's `spill`, `aggregate_spill` and `column_share` have defaults
from the benchmark's night. They matter only where the disks do.
