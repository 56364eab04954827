# A scale model of Larkspur on 16 machines

**On slow disks the engine first took twice the predicted time, because of four bugs that no run on one host had shown. With them fixed, the cold night took 14% longer than predicted, and the next night 30%.**
The target was 20%, so the next night misses it. The link's bytes and the disks' total were within their target of 10%. Every figure is from one run, on virtual machines whose processors can differ by a factor of two.

## The question

[The projection](../docs/larkspur.md) says that the disks bind Larkspur's night. No night had run on slow disks, or with a page cache that is small beside its files. [The disk check](planner-disks.md) counts only what the processes ask the kernel for.

**With Larkspur's disk and link for each core, and far more files than page cache, is the planner within 20% in time and 10% in bytes?**

One host cannot answer that. Its nodes share one page cache and one fast disk. So no node can wait for its own disk while the others are idle, and what one node has read costs the others nothing.

## The model

| | Larkspur | The model |
|---|---|---|
| Small, mid and large machines | 80, 400, 120, with 8, 16, 32 cores | 2, 10, 4, with 1, 2, 4 cores |
| Scans, for each core | 128 million | 2.6 million, and 100 million in all |
| The shared link, for each core | 9.2 Mbit/s | The same, and 349 Mbit/s in all. It has no multicast |
| The disk, for each core | 18.75 MB/s of reads and writes together | 12 MB/s of reads, and 12 of writes |
| A task's memory | 1.9 GB | 40 MB, which is as much for each row |
| Chunks of the largest table, for each core | 16.5 | The same, of 3.3 MB each |
| The page cache, as a part of the files | 0.7% | 7%: 175 MiB on a small or mid machine, and 350 on a large one |
| Tables | Four copies, on mirrored pairs | The same |

These machines limit reads and writes separately. The planner expects 64% of the bytes to be reads, so 12 MB/s of reads takes as long as 18.75 MB/s of both.
A seventeenth machine is the client. It makes the data and DuckDB's answers, and its traffic is not limited. The disks are not limited during loads and fetches.

## The prediction

This was committed before the machines started. The build is `3880b97e`. [The sizes](../benchmarks/sizes/scale-model.toml) come from the same thin samples as Larkspur's, with another seed than the run's.

| | Seconds | GB on the link | GB read | GB written | Busy seconds: link, cores, disks |
|---|--:|--:|--:|--:|---|
| The cold night, of 27 days | 307 | 11.8 | 78.1 | 43.7 | 270, 97, 174 |
| The next night, with the 28th day | 136 | 4.0 | 42.9 | 21.2 | 92, 74, 93 |
| A cold night of 28 days, with a large node lost at its start | 460 | 18.8 | not given | not given | 431, 112, 202 |
| Stock Spark, with one copy of each output | 924 | 39.7 | 79.3 | 48.1 | 911, 195, 179 |

The first row is 27/28 of the planner's figures. The planner counts the scrubber's 2 MiB/s in the disks' time but not in their bytes, so we added its 9.5 and 4.2 GB to the reads.

## The results

Bytes are the kernels' counts for the network devices and the disks, so they include repeated packets and leave out what the page cache served. Brackets give the error against the prediction.
In each run that ended, all 40 outputs had the rows and checksums of DuckDB's answers. Plain TCP got 44 to 45 MB/s out of the link, whose nominal rate is 43.6.

| | Seconds | GB on the link | GB read | GB written | Both | Processor seconds |
|---|--:|--:|--:|--:|--:|--:|
| The cold night, first try | given up at 576 | 26.0 | 118.6 | 42.6 | | 6,141 |
| The second try | 602 (+96%) | 25.6 (+117%) | 116.3 | 63.1 | +47% | 7,332 |
| **The third try** | **350 (+14%)** | 12.6 (+7%) | 76.3 (-2%) | 40.0 (-9%) | -5% | 5,471 (+48%) |
| **The next night** | **177 (+30%)** | 4.35 (+9%) | 50.8 (+18%) | 16.0 (-25%) | +4% | 2,750 (-2%) |
| **With a large node lost** | **445 (-3%)** | 17.7 (-6%) | 89.4 | 47.3 | | 5,259 |
| Stock Spark | 1,060 (+15%) | 43.8 (+10%) | 88.8 (+12%) | 64.7 (+35%) | +21% | 13,280 (+79%) |

The three bold rows ran one after another on one pool, with `3880b97e` and the fixes below. The lost node was cut off three seconds after the night was submitted. It had neither the driver nor a ZooKeeper server.

Stock Spark took three times as long as the cold night, for 3% more rows, and six times as long as the next. The set-up favoured it: every machine had a copy of all its input, its tasks had at least six times the memory, and its outputs got no second copy.

## What broke

No fault was injected in any of the three tries.

**A node that was busy sending was excluded as slow.** `SlowNodeDetector` tests nodes only while the link seems half idle, but it learned of an output's copy only when that had ended.
Its test then waited behind the suspect's own traffic, while the node that it compared with was idle. Three times the suspect ran the driver, which gave up its pod. After 576 s only 11 jobs were complete.
Each daemon now reports all that it has sent. A verdict counts only if the link still has room, and the suspect sends less than its share of the link. The second try had only this fix, and excluded no node for its network.

**Without multicast, half of the nodes did all the joins.** Joined stages went to the first partner of each pair, in case the other side of the join was coded. Those partners wrote twice as much as the others, and their disks were full while the others' were half idle.
Without multicast both partners now get shares of their own.

**The scrubber took much of a small node's disk.** It read the first GiB of each pass at 16 MiB/s even during jobs, and here that was all that most nodes held. It now rests twenty times as long as each read took, down to its usual 2 MiB/s.
This would not have mattered at Larkspur, where a node holds hundreds of GB.

**A node that waited for its disk was treated as lost.** The second try set a node aside 16 times because its tasks were late. Other nodes then fetched its partitions from that same disk, and the night shuffled 18.4 GB for a computed 7.6, which breaks P6.
Tasks now leave a node that only lags within one allowance of bytes for each shuffle. The third try shuffled 7.9 GB for a computed 7.3, and set no node aside.

The last three fixes came in together, with some other changes to the handling of faults and the change of congestion control below. So we do not know what each gains by itself.

### Our own mistakes

- For the first try we limited the link after the driver had measured it, so that driver took it to be five times as fast. The later drivers measured it rightly, and gave up all the same.
- The first try began with packets of 60,000 bytes, of which a node's share of the link is only 45 a second. We went to 9,000, as the planner assumes. That did not stop the exclusions.
- The first two tries used the machines' default of BBR. In the second, three executors' connections to the driver sent 13 to 21% of their bytes again. All later runs used CUBIC, which is Linux's own default. **The fixed engine has not run with BBR.**
- We first suspected that the tiny page cache stalled the JVMs. It did not: each process had a few dozen major faults, and no machine waited for memory over 1% of the time.

## Why the nights were longer than predicted

The resources overlap less than the planner assumed. All jobs start together and go through the same phases. On the next night the disks were the limit for two minutes, with the link half idle. Then the last stages ended together, and the outputs' copies filled the link.

The planner joins the three busy times by a norm with the exponent 2.65. With the measured busy times that gives 334 and 151 s. The exponents that give the measured 350 and 177 s are 2.3 and 1.9.
[The projection now uses their mean](full-size-projection.md#the-correction-from-the-scale-model). That is a fit to these two runs, and no further run has tested it.
About 10 s of the next night's error is the model's own: 76% of its bytes were reads, and the separate limit on reads had been set for 64%.

## Disk bytes against 24d70f09

Both versions then ran a cold night of 28 days on fresh pools, with the same scarce memory but with no limit on the disks or the link.

| | `24d70f09` | `ba2a6b0e` | Ratio |
|---|--:|--:|--:|
| GB read | 119.7 | 65.3 | 0.55 |
| GB written | 54.2 | 37.1 | 0.68 |
| **Both** | 173.9 | 102.3 | **0.59** |
| Seconds | 385 | 151 | 0.39 |
| Processor seconds | 7,260 | 3,383 | 0.47 |

The reads include the scrubber's, which go by the clock and so flatter the shorter night. By its pace it read about 50 GB in the old night, and 5 to 20 in the new. **Without it the ratio is between 0.67 and 0.8.**

## What this cannot show

- **Coding.** These machines have no multicast, so nothing was coded and no partner listened. The link bound the cold night here, whereas the disks should bind Larkspur's.
- **A wide pod.** Sixteen nodes fetch their shuffles. Larkspur's 600 would push them in rounds and passes.
- **Seeks.** Only bytes a second were limited, so these disks behave like slow solid-state ones.
- **Size.** Each core had a fiftieth of Larkspur's rows, and the page cache was ten times as large a part of the files. Fixed costs weigh more here, and hot keys less.

## Still open

- Job 25 sent 1.9 times its computed load on the third try and 2.3 times on the next night, with no fault, which breaks P6. On the third try one stage caused that: its shipments, joined with their customers, took 367 MB for a computed 106.
  On the unlimited link, where outputs are copied, `ba2a6b0e` sent 1.03 times the job's load. So we suspect that replica writers fetch whole shares of that stage, but have not shown it. [Such a bug](bugs/join-that-shares-a-shuffle-fetches-its-other-side-again.md) has since been fixed.
- `carpool report` gave the lost node's fault as a slow network.

## Repeating this

`benchmarks/bin/scale-model --help` lists the steps. All these runs together took 90 minutes and 70 core-hours. This command prints the measured figures of the runs that ended, and compares their checksums again:

```sh
benchmarks/bin/scale-model report benchmarks/scale-model
```
