# Choosing r, and the order of the night

## The problem

Each step of r costs one more map of the table and saves less than the step before. On the default grid the load falls from 0.91 to
0.42, 0.34 and 0.23. Whether that pays depends on what a stage sends for its CPU, which differs a hundredfold between stages, and on the link.

## The options

| | |
|---|---|
| From the plan | It can't see selectivity: jobs 37 and 10 both aggregate the whole log, and one sends 1 MB. |
| From earlier nights | No help on a first night, or for a changed job. Not built. |
| **From a trial** | Two chunks are mapped for their bytes and CPU time. The link is filled for half a second when the driver starts. |

The stage gets the r at which `bytes x load(r) / link + r x CPU / cores` is least. Twins are decided on the same scale.

| Stage, 30M rows, link measured at 328 of 345 Mbit/s | Trial: MB | Real: MB | Trial: CPU s | r |
|---|---|---|---|---|
| Scans by `event_id` (job 23) | 695 | 705 | 19 | 4 |
| Scans by `scanner_id` (05) | 105 | 107 | 15 | 2 |
| Three distinct counts (09) | 166 | 171 | 79 | 1 |
| Daily totals (37) | 1.2 | 1.4 | 7 | 1 |

"Real" is the report's uncoded bytes over 0.91. Bytes are predicted well. CPU is not: two maps of the whole log were put at 19 s and at 56 s,
depending on how warm the executor was and how busy the host. So each chunk is mapped three times and the fastest pass counts. That
errs towards a lower r.

At first the link was measured before every night. On an unlimited link that was 300 MB, a quarter of a small night's bytes, and in no
report. Now it is measured again only if the figure is ten minutes old and the night will read 30 s worth of the link or more.

**The sum is the wrong thing to minimise**, since a night takes as long as the busier of the two. The right price needs the whole
night's CPU, most of which is in reducers that no trial sees. We guessed that the sum was safe at both extremes, and the optimum flat in between.
It is flat: at 340 Mbit/s and 10M rows r=2 took 52.5 s, `auto` 55.0 and r=4 56.6. [earlier-benchmarks.md](earlier-benchmarks.md) has every rate.

## What a trial does not see

The sum was not safe on a fast link. At 1,360 Mbit/s `auto` ran three quarters of the bytes at r=2, and took 45.7 and 49.5 s against 41.6 s uncoded.
We had suspected the gauge, but it read 117, 335, 467 and 1,306-1,343 Mbit/s on links of 118, 340, 472 and 1,360, and over 3,000 with no limit.
The fault was in the price of CPU. Forcing r=2 cost 150-220 more CPU seconds for 1.06 GB, a few times what trials give for one more map. A trial
keeps, digests, XORs and encrypts nothing, and its fastest pass runs compiled code.

| Option | |
|---|---|
| Multiply a trial's CPU time by three | By calculation it also turns r=4 into r=2 at 340 Mbit/s, which gives up cheap twins: 1,082 MB on the link against 619. |
| Charge for the bytes at each step of r | The same, even at 202 Mbit/s. The steps' unseen cost is about offset by their unseen gain, which is the twins. |
| **Charge once for coding at all**: a CPU second for 8 MB | At 1,360 Mbit/s nothing is coded. At 118 every choice is as before. At 472 more runs at r=2, which was the best there. |

Only the last was run. It took 52.9 s at 472 Mbit/s against 50.0 before, on another machine, so it is no gain there.

**Still open:** at 118 Mbit/s `auto` took 70.3 and 72.3 s, and r=4 took 63.9, with the same CPU time and 4% fewer bytes. A stage waits for its trial
before it maps anything. With [a later order](night-order.md), one run of each showed no such gap.

## Mirrored tables, and a wide pod's fixed costs

A mirrored table runs at r=1, 2 or 4, and a forced r=3 runs at 2. The gain is 2 at both r=2 and r=4. But at r=2 only one partner hears the rows, so a large
output must be copied or its rows sent again, and that is charged to r=2 for every job that writes straight from the stage. One large output among a shared scan's jobs is thus enough for r=4.

An output's size is that of the job's last run. A trial cannot tell it: on two chunks, job 04 would find nearly every shipment undelivered, though its real output is
1 MB. So on a first night, and for a program, the output is taken to be as large as the shuffle, or a tenth if the last stage aggregates or limits. That errs towards r=4, which costs maps and no bytes.

A partial aggregate over small chunks combines badly. The trial maps real chunks into the real [shares](shares.md), so it sees the bytes that this leaves. Combining across chunks is not built:
it would make the sums of doubles depend on which chunks a node maps.

`FixedCosts` estimates what a stage sends whatever its rows: reports of map outputs, lists of sizes and the driver's calls. `auto` takes no r at which that, with 5% for the frames' headers,
is over half of the computed load. The estimate was first fitted to one run, on 30 nodes, in which an aggregate sent 168 kB beyond its computed 550 kB.
**On 600 nodes it was seven times too low**: 5.7 MB against 39. It had the driver's calls right, but left out that a wide pod's frames carry few units each, and that nearly every two nodes exchange acks. From 34 nodes on it now counts both.
It takes every unit to have rows, so it errs high for a tiny stage: 10.5 MB for job 39 on 150 nodes, which sent 3.6 beyond its computed load.
A forced run has no trial, so it is judged afterwards by what it measured: `run` and the report warn of a coded stage of over 1 MB that broke P6 with nothing to repair.
At first that left out the bytes that were pulled. Then a small table that was joined to a mirrored one at r=2, on 53 nodes, sent 6.3 MB for a computed 1.4 without a word, and that night had 12 MB of pulls. So pulls count too. [That join has been measured again](jobs-against-their-load.md#a-small-table-joined-to-a-mirrored-one), and is now within its load.

**Wrong guess: that the closed form predicts a mirrored table's load.** It assumes that all batches are filled. 30M rows on 600 nodes fill at most 600 of 44,850, and so does one small append of a large table. `auto` ran that stage at r=4, expecting
447 MB, and its computed load was 887 against 903 uncoded. `MirroredPadding` now looks at the groups of 256 of the batches that the stage really reads, and scales the closed form by what they would be padded.

## The order

[night-order.md](night-order.md) has what came after this. Twelve jobs run at once. Tasks are started only when their rows have arrived, so no core waits for the link.

In file order, the four light jobs ended last (168 s of 171), and small stages waited a minute behind other jobs' maps. Now jobs start
heaviest and lightest in turn, by a guess at their bytes, and a stage of under 256 KB a core goes first. In a 75 s night at 10M rows,
jobs 38, 40 and 37 ended at 12, 35 and 35 s. Job 39 ended at 60 s: the guess can't see that its filter drops nearly everything.

Job 39 was still late at 30M rows, at 91 s of 121. Now a filter that looks for one value or one piece of text is guessed to leave a tenth, as an
aggregate is, and jobs under a tenth of the mean start before all others. That is five of the 40. At 10M rows:

| | Mbit/s | Job 37 | 38 | 39 | 40 | Median | The night |
|---|---|---:|---:|---:|---:|---:|---:|
| In turn | 340 | 31 | 9 | 41 | 12 | 41 | 55 |
| Light jobs first | 472 | 14 | 6 | 4 | 6 | 37 | 50 |
| Light jobs first | 118 | 12 | 9 | 7 | 9 | 53 | 70 |

## Comet

Comet can't read our chunks, so using it would mean storing Parquet. To see what that could gain, a throw-away program ran four maps over 10M scans in
one stock Spark, with each scan in turn, into our own router and encoder. Comet 1.2.0 also ran the filters and aggregates natively. Figures are the
process's CPU seconds, least and most of three passes after a first, on a busy host.

| Map | Spark's Parquet reader | Comet | Our blocks |
|---|---|---|---|
| All 12 columns | 11.3-13.0 | 9.5-10.8 | **7.9-9.5** |
| Five columns | 3.8-4.3 | 3.4-4.0 | **2.5-3.0** |
| Job 39's `LIKE` | 2.3-2.6 | 1.2-1.3 | 1.2-1.6 |
| Job 37's aggregate, without its join | 2.3-2.7 | **1.2-1.3** | 2.0-2.4 |

**Dropped.** The maps that are run four times are the first two kinds, and there Comet costs 20-35% more than our scan. It wins on an aggregate, which
sends little and so is mapped once: 0.8 s in a night of over 1,100. Its aggregates would also need a new argument for [P1](byte-identical-output.md).
