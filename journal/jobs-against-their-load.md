# Every job against its computed load

P6 says that a job sends at most 1.5 times its computed load. This page holds each of the night's 40 jobs and the eight deeper ones against that, cold and on the next night.

**Jobs 1 to 36 and 41 to 48 kept it in every run. Jobs 37 to 40 did not, where their loads were under 60 kB.** They are [the known bug of small shuffles](bugs/small-shuffles-exceed-their-load.md).

## The method

Each run had a new pool of 2,10,3 nodes with a shared executor, on a link of 294 Mbit/s, at 96530673. It ran the jobs, appended 1/32 of each large table, and ran them again.
The host was overloaded by other work, so there are no times. There is one run of each case. These commands take the same steps, and print the jobs that are over their load:

```sh
benchmarks/bin/night generate /tmp/night --rows 8000000
benchmarks/bin/night carpool /tmp/night --link 294 --next --up=--share-executors
```

For the other cases add `--no-multicast`, `--load='--code mirrored'` or `--workload benchmarks/deep`.

## The results

*Worst* is the highest ratio of any job but 37 to 40. *Report* is the sum of the shuffles and the outputs' copies. No task fetched a chunk.

| Jobs | Tables | Multicast | Night | All jobs | Worst | Over 1.5 | Report, MB | Kernel, MB |
|---|---|---|---|--:|--:|---|--:|--:|
| 1-40 | standard | yes | cold | 1.04 | 1.08 | 40 | 607 | 652 |
| | | | next | 1.07 | 1.43 | 38-40 | 130 | 166 |
| | | no | cold | 1.02 | 1.06 | 40 | 1,217 | 1,267 |
| | | | next | 1.07 | 1.42 | 38-40 | 635 | 676 |
| | mirrored | yes | cold | 1.08 | 1.23 | 38, 40 | 842 | 863 |
| | | | next | 1.03 | 1.18 | 37-40 | 153 | 183 |
| | mirrored, 30 million rows | no | cold | 1.06 | 1.12 | 38, 40 | 4,234 | 4,353 |
| | | | next | 1.03 | 1.10 | 37-40 | 2,103 | 2,158 |
| 41-48 | standard | yes | cold | 1.03 | 1.04 | | 1,285 | 1,324 |
| | | | next | 1.03 | 1.05 | | 1,035 | 1,073 |
| | | no | cold | 1.02 | 1.03 | | 1,810 | 1,855 |
| | | | next | 1.03 | 1.04 | | 1,533 | 1,574 |
| | mirrored | yes | cold | 1.02 | 1.06 | | 1,346 | 1,373 |
| | | | next | 1.02 | 1.02 | | 807 | 832 |
| | | no | cold | 1.03 | 1.06 | | 1,671 | 1,707 |
| | | | next | 1.02 | 1.03 | | 1,426 | 1,460 |

No fault was injected, but two cold runs reported one. In the run of 30 million rows a sound node was taken for slow, and in the first run of jobs 41 to 48 a node "lost a task's result". Their logs were not kept.
By the code, a daemon that waits for a processor is enough for both. It counts as slow if it fails two tests of 0.6 s, and a part that only it has is written again if its answer to a ping is 2.5 s late. Either costs only time.

## What the kernel counts beyond the report

It is 21 to 55 MB a night, or 0.2 to 0.6 MB a stage, however much the night sends. Only the run with the slow node had more.
`benchmarks/bin/wide-pod /tmp/night --nodes 2,10,3 --link 294 --runs '*'` counts packets by who sent them to whom. In one such night the report had 727.7 MB and the kernel 772.1.
Spark's tasks and results took 31.1 MB of the difference and ZooKeeper 8.3, both of which [the report leaves out](dashboard.md#what-a-report-counts). That leaves 5 MB, or 0.6%.

## The floor

This is what a job that broke the ratio sent beyond its load. The wide pods had one mirrored table of two million rows, and the join and the repartition kept a thousandth of it.

| Job | Nodes | Load | Beyond it |
|---|--:|--:|--:|
| 37 to 40, in any run above | 15 | 0.4 to 58 kB | at most 29 kB |
| A `GROUP BY` of two groups | 40 | 10 kB | 26 kB |
| | 53 | 20 kB | 177 kB |
| A repartition | 40 | 63 kB | 110 kB |
| | 53 | 69 kB | 160 kB |
| A join, with `auto` | 40 | 149 kB | 274 kB |
| | 53 | 167 kB | 683 kB |
| The same at r=4 | 40 | 101 kB | 397 kB |
| | 53 | 129 kB | 834 kB |

The step from 40 to 53 nodes fits the handshakes of a daemon that keeps only 48 connections. There a join with a load of 0.95 MB still sent 1.68, and one of 2.76 MB sent 3.52.
So the tests' allowance of 500 kB would not hold on such a pod. Wider pods were not measured.

## A join with a large output, without multicast

On 16 machines, [job 25 had sent up to 2.3 times its load](scale-model.md#still-open). On mirrored pairs without multicast it is now at 1.06 cold and 1.02 on the next night, in the run above.
On 6,26,8 nodes it was at 1.02 and 1.05, beside jobs 1, 3, 4, 5, 21, 23 and 24. The 16 machines have not been used again.

## A small table joined to a mirrored one

On 53 nodes at r=2, [such a table once sent 4.5 times its load](choosing-r.md#mirrored-tables-and-a-wide-pods-fixed-costs), nearly all in pulls. Both sides of a join have gone to the same partners since ae19a740, but nobody had run the case again.
On 7,35,11 nodes at 200 Mbit/s, a table of 280,000 rows was joined to a mirrored one of two million, with `--coding 2` and the hint `MERGE`.
With two copies, its stage sent 2.78 MB for a load of 2.51. Mirrored, it sent 1.75 for 1.40. Neither pulled anything, whether the job wrote the rows or one total. The four jobs as a whole were at 1.09 to 1.12.
`SharesTest.theSidesOfAJoinGoToTheSamePartners` guards it.

## The standard night, against 0.4.0

This is `night carpool --link 294 --next` on 30 million rows, with an executor for each node, on a 32-core machine that ran nothing else. b43e1cb6 and 90f95596 took turns, three times each.

| Median (range) | b43e1cb6 | 90f95596 |
|---|---|---|
| Cold, seconds | 71.6 (69.3-81.7) | 82.0 (72.5-84.0) |
| Cold, MB on the link | 1,037 (1,035-1,047) | 1,061 (1,052-1,108) |
| Next night, seconds | 36.3 (35.1-37.3) | 35.4 (34.5-37.0) |
| Next night, MB on the link | 328 (327-328) | 326 (326-326) |

In the newer build, job 40 was over its load cold, and 39 and 40 on the next night. Jobs 1 to 36 were at most at 1.04 cold and 1.32 next. The kernel counted 61 to 69 MB beyond the report. One run's outputs were checked, and all equal DuckDB's.

The cold night copies 18 MB more of outputs, in jobs 24 and 26. The likely cause is [the new choice of replica writers](bugs/join-that-shares-a-shuffle-fetches-its-other-side-again.md) for shared shuffles.
In single runs of a few jobs on 8 million rows, job 24's second copy grew from 43.9 to 47.5 MB. Job 26's took 13.5 MB in both builds, and 14.5 once it shared its shuffle. At 30 million rows that would be 17 MB.
In both of those runs of the newer build, on an overloaded host, job 25 had no replica writers and copied 133 MB, where 0.4.0 sent 3. In one of them job 24 had none either. Why is not known. In the run of 1,108 MB, job 9 sent twice its usual bytes, within its computed load.
The three runs of over 80 s were those whose processors waited longest for their host. The quietest pair took 69.3 and 72.5 s, so a cost of some percent is likely, and the medians' 15% is not established.

A later comparison by the same method did not repeat that 15%. In all six runs, the next night's 40 outputs equalled DuckDB's.

| Median (range) | b43e1cb6 | 717aca28 |
|---|---|---|
| Cold, seconds | 76.2 (71.9-79.1) | 73.5 (71.1-76.3) |
| Cold, MB on the link | 1,042 (1,036-1,065) | 1,063 (1,049-1,121) |
| Next night, seconds | 38.2 (35.8-39.2) | 37.8 (37.7-40.2) |
| Next night, MB on the link | 327 (326-328) | 327 (325-327) |
