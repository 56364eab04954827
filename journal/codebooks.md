# Codebooks: one model for all of a stage's blocks

## The problem

On a wide pod a chunk's rows for one owner are a few hundred, even when [an owner's partitions are encoded together](shares.md). Each such block spells out its
own dictionaries and entropy tables. So job 23's rows took 27.5 bytes on 150 nodes and 30.2 on 600, against 23 in large blocks, and that used up much of what coding gains.
A prototype had shown that a model which is trained once takes under 20 bytes a row, whatever the size of the block.

## What is built

Before a stage starts, the driver has 16 of its inputs mapped for one flush each, and gets 256 KB of ordinary blocks from each. From those it trains a **codebook**, of about 70 KB.
It travels inside the code of the stage's tasks and of those that read the stage.

- A number is scaled, and a prediction is taken off: nothing, the row before, or the largest so far. What is left is a common value or a logarithmic bucket.
- A string is cut into learned tokens, as in FSST. Each token is coded given the one before.
- Each column's first symbol may be coded given that of one earlier column. So a scanner's name costs little once its facility is known.
- One range coder writes all the columns of one partition's rows. Any value can be written, whether or not the sample had it.

| Bytes a row of map output | Nodes | Rows a block | Ordinary blocks | **With a codebook** | Encoding, ns a row | Decoding by all reducers, ns a row |
|---|--:|--:|--:|--:|---|---|
| Job 23 | 60 | 3,833 | 23.4 | **18.7** | 390 → 930 | 350 → 460 |
| | 150 | 480 | 27.5 | **19.3** | 590 → 890 | 500 → 390 |
| | 600 | 223 | 30.2 | **19.9** | 430 → 760 | 390 → 420 |
| Job 24 | 60 | 3,833 | 23.3 | **18.1** | 360 → 810 | 650 → 430 |
| | 150 | 480 | 27.0 | **18.3** | 480 → 1,010 | 440 → 500 |
| | 600 | 223 | 29.8 | **18.7** | 450 → 940 | 460 → 600 |
| Job 04 | 60 | 3,833 | 19.4 | **14.3** | 430 → 890 | 370 → 410 |
| | 150 | 480 | 22.9 | **14.4** | 350 → 870 | 340 → 440 |
| | 600 | 223 | 25.1 | **14.4** | 370 → 790 | 350 → 410 |

These come from the product's encoder alone, on four chunks of a table of 100M rows that the training had not seen. Times are the least of four passes on a host whose load was 90, and vary by a third.
Training took 1.2 to 3.8 s on four threads. The figures for ordinary blocks repeat those of [shares](shares.md). The prototype had 18.3 bytes for job 23 with its conditioned columns, for 150 owners where
these rows have 340 partitions, and 940 ns to encode.

**So a codebook doubles the time to encode, and at r=4 every row is encoded four times.** That is about 2 µs a row more, for 2.3 to 5 bytes a row less on the link, and a fifth to a third less of map output and inbox on the disks.

On real pools, job 23's link bytes fell from 14.0 to 10.0 a row on 150 nodes. The sample and the training held the stage up for 1.3 to 5 s, and the codebook had 62 KB.
[earlier-benchmarks.md](earlier-benchmarks.md#one-wide-pod) has the runs. No job was timed with and without one.

## Choices

**A section for each partition.** A reducer of an ordinary shared block decodes all of it and keeps its own rows, which is 4 to 16 times the work. At 400 ns a row that would have cost more than the rest of the job.
With a codebook, small sections are cheap, so each partition has its own and a reducer skips the others. The price is longer steps in rising columns, which is why job 23 still grows by a byte from 60 nodes to 600.
A section is one stream, so a job that reads some columns of a shared scan also decodes those before them.

**Which stages.** Those of SQL jobs that read only tables, on a pod with mirrored pairs, with 200,000 rows or more for each node, and with no nested column or wide decimal. Each node gets the codebook twice, which at that size is 0.7 bytes a row.
The stage must also [afford it](bugs/codebook-samples-exceed-the-load.md): the sample may take a tenth of the load that the stage would have at its table's highest r, and two copies for each node a fifth (eight, until [each executor fetched it once](driver-at-scale.md)).
The codebook is dropped unless it saves a tenth of the sample, its own bytes included. Programs and streaming jobs have none, because sampling leaves an input unfinished, which their accumulators and scripts would notice.
Small pods have none either: their blocks are large, and [their nights are short of processors](earlier-benchmarks.md#where-carpool-does-not-help), not of link. That was reasoned, and not measured.

**It does not depend on the link or on r.** On a fast link a codebook only costs. But it is part of the name of the stage's data, and a driver that judged the link otherwise would not find the maps of the one before (P5).
For the same reason training is deterministic, down to the logarithms, and the codebook is trained again and not stored. An uncoded stage has one too, so a comparison with `--coding 1` shows coding's gain alone.
The report's uncoded figure is the smaller of what the rows took and what they would take in large ordinary blocks.

**Rows that are unlike the sample.** The prototype took up to 1.8 times the ordinary bytes for random values. Here a block that comes out larger than the sample's ordinary blocks is also written the ordinary way, and the smaller is kept.
Tokens must occur in three sampled inputs, so that those of one hour's rows are not learned. Each choice is judged on a quarter of the inputs that were not counted.

**How a reader finds it.** A block names its codebook by eight bytes of its digest. Handing it down to each reader would have put it in every task's own bytes, or changed every path that reads blocks.

**No library was found** that codes small blocks of typed columns by a shared model. zstd with a trained dictionary is the nearest, and in the prototype it took 31 bytes a row.

## What is left

- `carpool explain` samples with ordinary blocks, so for these stages it overstates the bytes, by a quarter to a half.
- Later shuffles of a job have no codebook, although their blocks are as small.
