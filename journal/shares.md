# Shares: encoding an owner's partitions together

## The problem

A mapper used to encode a chunk's rows for each reduce partition apart. On 150 nodes a table of 100M rows has 2,775 chunks and 340
partitions, so a block had 105 rows. Job 23's rows then take 32.9 bytes each, against 23.6 in large blocks, which uses up most of what coding gains.
The partitions cannot be fewer, since each is one reduce task.

## What is built

A **share** is up to 16 partitions that are dealt to one owner: a pair, or a node where there are no pairs. A mapper encodes each share's rows
together, and the exchange sees only shares. A reducer reads its share's blocks and keeps its own rows. The reference merges nothing, so
every comparison with it also checks the merging.

| Bytes a row of map output | Nodes | Partitions | Rows a block | Apart | Shares | Rows a block | **Merged** | In large blocks, by the sample |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Job 23 | 60 | 136 | 845 | 26.3 | 30 | 3,833 | **23.5** | 22.3 |
| | 150 | 340 | 105 | 32.9 | 75 | 480 | **27.5** | 22.8 |
| | 600 | 1,360 | 49 | 36.2 | 300 | 223 | **30.2** | 23.3 |
| Job 24 | 60 | 1,088 | 319 | 25.5 | 68 | 3,194 | **23.5** | 21.9 |
| | 150 | 1,360 | 83 | 29.4 | 90 | 480 | **27.0** | 22.3 |
| | 600 | 5,440 | 39 | 33.0 | 360 | 223 | **29.7** | 22.7 |
| Job 04 | 60 | 136 | 845 | 21.6 | 30 | 3,833 | **19.4** | 18.1 |
| | 150 | 340 | 105 | 27.5 | 75 | 480 | **22.8** | 18.5 |
| | 600 | 1,360 | 49 | 30.5 | 300 | 223 | **25.0** | 18.7 |

These come from the product's encoder alone, on one file of a table of 100M rows, cut into equal chunks of 115,000, 36,000 and 67,000 rows. The last
is the chunk of a table of three billion rows, but such a table has wider values, which this leaves out. The figures for job 23 apart agree with the
prototype's 32.7 bytes at 100 rows and 26 at 1,000.

One run on a real pool of 30 mirrored nodes, with 9.5M rows in 15 shares, shuffled 9.9 bytes a row for job 23, 10.1 for job 24 and 8.5 for job 04, at gains of 2.0 to 2.1.
Job 24's sample of keys took 0.23 MB of its 96.

## The order of the rows in a block

**Wrong guess: that rows should be grouped by partition**, with a count for each, since that costs a byte for each partition and not bits for each
row. But a log's ids and times rise, and the format stores their steps. Grouping four partitions makes each step four times as long, in three columns.

| Rows a block | Job 23, grouped | In the order they came, with each row's partition | Job 04, grouped | In order |
|--:|--:|--:|--:|--:|
| 196 | 30.6 | 30.1 | 25.1 | 24.9 |
| 420 | 28.0 | 27.4 | 22.9 | 22.8 |
| 840 | 26.3 | 25.7 | 21.5 | 21.4 |
| 5,880 | 23.0 | 22.8 | 18.8 | 18.8 |

So rows stay in order, and a column of one to four bits says whose each is.

## Reading in vain, or dividing at the owner

Every reducer of a share decodes all of it. Thread CPU nanoseconds a row, the least of three passes on a busy host:

| | Encode | Decode, by all reducers together |
|---|--:|--:|
| Each partition apart | 390-490 | 80-100 |
| Shares, jobs 23 and 04 | 330-460 | 340-490 |
| Shares, job 24 | 440-520 | 620-930 |
| A dividing pass, by the sum of its steps: decode once, encode each partition in large blocks, decode those | | about 600, from 80 + 440 + 80 |

So for a small share a dividing pass would cost more than the waste, except in a sort. The waste is bounded in two ways. A share has 16 partitions at most. And a partition
that has 4,096 rows in one flush gets blocks of its own, which the others skip, as they skip any block that has none of their rows.

**Wrong guess: that CPU was the whole cost.** A reducer also reads and verifies its whole share, and the page cache serves that only while the share fits in it. The
planner showed what that means at Larkspur's size: shares of 48 GB, each read 16 times by each job, for some 19 hours of disk.

So a node does divide a share that has four partitions or more and is larger than its page cache, or that many jobs read (`DividedShares`). It is no step of the driver's. The reducers that
want the share take runs of 8 MB from one verified stream, in turn, and append each partition's rows to [files of its own, one for each column](planner-disks.md#shared-scans). When all runs are done, each reads its files, in the order of the runs and
with a checksum for each. The files serve every job of a shared scan, and go with the stage.

Nothing depends on it. No row is handed on before the whole share is divided, so if that fails, or the disk lacks room for three times the share, a reducer reads the share as before.
A damaged file fails its task, and the share is divided again. It has run only on small shares, with the limit lowered. A reducer that finds itself alone divides the whole share, and may be taken for a straggler.

## When partitions are merged

Against a large block, a row takes about `1 + 4 / sqrt(rows in its block)`. `ShareRules` guesses the rows from the stage's input and its plan, and
makes shares just large enough for 6,000 rows a block.

- With pairs, it merges if that saves 2%.
- Without pairs it must save 10%, on a million rows or more. Merging costs more there: owners can no longer be chosen by size where a key is hot, and
  the writers of an output's second copy must take whole shares. The 15-node night would save 3% by this formula, and so is not merged.
- A stage of more than 2,048 partitions is always merged, because the driver keeps a size for every chunk and share.

The choice does not depend on r, or on which nodes are up, so a later attempt finds its maps. It does depend on who the pod's members are. The shares are part of
the name of the stage's data, so after the pod has changed, a merged stage that a new driver starts again may be mapped afresh.

No plan depends on the size of a shuffle: there is no adaptive execution, broadcasts go by the tables' sizes, and hot keys and range bounds are drawn from
rows. A stage that is brought to the driver has one partition. So shares cannot change an output.

## A sort's ranges

A sort whose key follows the table's order needs many narrow ranges, dealt in turn, for its units to be equal. The prototype suggested 16 for each unit of a pair's weight, which is 8 for each core.
This is job 24's computed load on mirrored pairs, as a part of its rows, counted for all 100M keys with the product's chunks and deal:

| Ranges for each core | 1 | 2 | 4 | 8 | 16 |
|---|--:|--:|--:|--:|--:|
| 60 nodes | 0.500 | 0.466 | 0.462 | 0.461 | 0.461 |
| 150 nodes | 0.562 | 0.497 | 0.485 | 0.485 | 0.484 |
| 600 nodes | 0.584 | 0.526 | 0.510 | 0.507 | 0.507 |

Four are enough, and more cost bytes: on 150 nodes a row takes 27.6 bytes with eight, and 27.0 with four. At 100M rows 60 nodes already had eight and 150 had four, so their
outputs are unchanged. Only the limit of 2,048 ranges was in the way, which left 600 nodes with one. It is now four for each core, up to 16,384.
The sample of 30 keys for each range stays. Ten or a hundred gave the same load within 0.001, and on 150 nodes the 41,000 keys are one in 2,500 rows.

## The uncoded figure

A gain against the same small blocks would flatter a wide pod by a fifth. So tasks that map four of a stage's inputs keep the rows of some blocks,
up to 16,384, and encode them once more as one block. The report scales its uncoded bytes by the ratio. An uncoded stage with small blocks therefore shows a gain below 1.

Real large blocks, of one partition's rows from a quarter of the table, take 23.6 bytes a row for job 23 and 21.8 for one range of job 24. The sample is within 6% of
those, as the first table shows. At first it took a flush's first blocks, and gave 18 to 22 for the sort, whose first ranges hold only the last scans of old shipments. Now it takes them from all over.

The sample cannot be larger than its task's output, so with very few rows it overstates what large blocks would take. A stage whose sampled inputs were all
reused from an earlier attempt keeps its own blocks' size.

## What else was tried on small blocks

For job 23 at 225 and 480 rows a block, which take 29.8 and 27.4 bytes a row:

| | 225 | 480 | Encoding time |
|---|--:|--:|---|
| zstd level 5 for text | 29.5 | 27.1 | 10-45% more |
| zstd level 9 for text | 29.4 | 26.9 | over twice |
| zstd tried on every byte plane | 29.4 | 27.1 | 20-75% more |
| Other thresholds for a dictionary | 29.8 | 27.4 | |

None was kept, since four nodes encode each row. Over half of what a block of 480 rows loses is in three text columns, whose words and dictionaries each block must spell out again.
Only a model that is shared by all blocks would win that back.
