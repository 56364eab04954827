# Counting disks and network cards, and sparing the disks

The hours for Larkspur here come from a scaled-up small night. [Samples of the full-size data](full-size-projection.md) later showed them to be too low.

## The problem

[The planner](planner.md) knew only the link and the cores. Coding spends more than cores: every copy of a map output is scanned for, written, and read
again to be sent or cancelled. The design's rough count gave Larkspur's disks 2,500 TB, or 3.4 hours, at r=4.

**We could not reproduce that figure.** Counted from the code, the disks moved 5,000 TB uncoded and 7,800 at r=4, and the night took 8.4 or 12 hours. Four hours allow 2,900 TB.
The rough count had left out nearly all that reducers do. So we checked the count against the kernel's, and then cut its largest lines.

| TB on Larkspur's disks, uncoded on mirrored pairs | Before | Now | By what |
|---|--:|--:|---|
| Spills, written and read | 1,256 | 256 | Columnar runs, which stay in memory while they fit |
| Reducers reading their partitions | 886 | 450 | A file for each column of a divided share |
| Outputs | 652 | 219 | They are hashed and checked as they grow |
| Verifying inboxes | 398 | 4 | The exchange checks each pass in its buffer |
| Map outputs and inboxes, written and sent | 802 | 607 | [Codebooks](codebooks.md) |
| Dividing shares, and reading undivided ones in vain | 568 | 592 | More shares are divided, and the count had been too low |
| Scans | 406 | 407 | |
| **All** | **4,969** | **2,536** | |
| The scrubber, on top, on a small node | 11% | 1.4% | It slows down while jobs run |
| **The night, in hours** | **8.4** | **5.0** | |

Both columns are the model's. [docs/larkspur.md](../docs/larkspur.md) has the rest of the projection.

## Checking the count

`tools/disk-check` runs the night on 16 nodes in pairs. Each task has as much memory for each of its rows as at Larkspur, which at 30M rows is 14 MB, and shares are divided
by the same rule. It compares the planner's count with what the processes asked the kernel for. Each figure is from one run (seed 9101), on a host whose load was 100 to 240.

| MB | Before any change | Now, r=1 | Planned | Error | Now, r=4 | Planned | Error |
|---|--:|--:|--:|--:|--:|--:|--:|
| Read by the executor | 45,945 | 25,025 | 25,741 | +3% | 51,227 | 52,375 | +2% |
| Written by the executor | 21,242 | 12,194 | 13,033 | +7% | 21,745 | 21,482 | -1% |
| Of these, reducers' spills | 10,648 | 2,439 | 2,255 | -8% | 2,315 | 2,255 | -3% |
| Read by the daemons | not measured | 13,904 | 13,752 | -1% | 17,400 | 15,763 | -9% |
| Written by the daemons | 9,158 | 8,162 | 8,377 | +3% | 6,577 | 6,969 | +6% |

All 1,496 output files had the same bytes before the changes, with every share divided, and at r=4 after them.

This is not a blind test. Each job's spills and its share of the columns come from a run on the same rows, in which no run stayed in memory, and the planned figures were computed
after the measured ones were known. Nothing was fitted to this table, though. The stages' sizes are from another seed at 10M rows.

It also leaves much unchecked:

- **The page cache.** We did not limit the host's, so these are the bytes that were asked for, and not those that reached a disk. The model lets the cache serve three things:
  an output as it grows, the later readers of an undivided share, and of all other reads the part of a node's files that the cache could hold, which at Larkspur is 0.5%.
  Only the second is in doubt. If it served none of those readers, the disks would move 420 TB more.
- **Passes.** Nodes this small have no buffer, so they read their inboxes to verify them. The model's figures for passes are those of `tools/larkspur-stage`, which has one real daemon.
- **Replica writers.** The link was unlimited, so outputs were copied. At Larkspur partners write them, which the model counts as a second pass of the job's last stage.
- **Time.** No run had slow disks. Bytes are divided by the disks' speed, and joined with the link's and the cores' time by the norm that was fitted to those two.

### What reading the code had found

| The model said | The code does | Effect |
|---|---|---|
| One node reads an undivided share from disk | Partners take its partitions in turn, so both read all of it | It was optimistic |
| The page cache has a quarter of a node's memory | The daemon's buffer takes half of that, so shares are now divided from an eighth | It was optimistic |
| Every piece costs a seek | Passes read in runs, and tiny pieces share what the kernel reads ahead | It was pessimistic |
| Every spill is a sort's | Five jobs spill in Spark's hash aggregate, which none of our changes touch | They have a key of their own, `aggregate_spill` |

Mappers' spills are not counted: they were under 1% of what the executor wrote.

## Shuffles in Larkspur's blocks

The model takes a codebook's gain from job 23's rows. To test that, we ran ten jobs on the same pool with `run --coding 1 --conf spark.sql.shuffle.partitions=2400`.
With chunks of 1 MB a block then has about 300 rows and a partition 20 of them, as at Larkspur.

| The first shuffle of job | Codebook | Planned, MB | Measured | |
|---|---|--:|--:|--:|
| 23 | yes | 609 | 595 | -2% |
| 21 | yes | 67 | 70 | +5% |
| 10, 35 and 36 | yes | 252 | 274 | +9% |
| 34 | yes | 43 | 49 | +14% |
| 13 | dropped | 55 | 76 | +38% |
| 05 | dropped | 86 | 134 | +56% |
| 26 | yes | 188 | 311 | +65% |
| 09 | no | 134 | 250 | +87% |

**So the model is optimistic for all but the log's whole rows, and has not been corrected.** Those rows are over half of the night's shuffles. With these eight sizes the planner gives 171 TB on the link instead of 156,
and 5.4 hours instead of 5.0. Some of the difference may be this small pool's: job 09 aggregates before it shuffles, and Larkspur's chunks are 150 times as large. The remedy is to record in the sizes what each stage takes in small blocks.

## Spills

| Option | Reducers' spills, MB | |
|---|--:|---|
| Rows, compressed with zstd as Spark does it | 10,648 | What we had |
| The shuffle's columnar blocks | 6,157 | Reducers took 960 processor seconds, against 1,097 |
| **The same, and runs stay in memory while they fit** | **2,439** | Half of what is left is hash aggregates' |
| Twelve to sixteen times the partitions | not built | See below |

**Wrong guess: that only smaller partitions could avoid spills.** They would need 170,000 partitions at Larkspur, in shares of 256, and a job has one count for all its shuffles. So every later stage
would have 170,000 inputs, and every output as many files. Dividing a partition further at its owner would avoid that, but it changes the order of an output's rows, and so the recorded plan and the reference.

An encoded run takes about a sixth of its rows' memory, so a task can hold a partition several times its memory without any disk. The sorter keeps runs in up to two thirds of its memory and sorts new rows in the rest.
That changes no plan and no byte of an output, and a sort that fits in memory does not meet it at all. Its price is more and shorter runs to merge. We could not time that: the last run also had codebooks, and the
host's load varied. In it reducers took 1,191 processor seconds.

Nested values are spilled as opaque bytes, and small decimals as longs, so that every row comes back bit for bit. Each block on disk has a checksum.

## Shared scans

Sixteen jobs read the largest shuffle, and the mean job of a shared scan needs 0.41 of its bytes. We weighed running the jobs' tasks for one partition together, so that the page cache would serve all but the first.
But only twelve jobs run at once, each is ready at its own time, and a node's running partitions are six times its cache. So a divided share has a file for each partition and column instead, and a reducer opens only its own.
Runs are appended in their order, so each file is read from start to end.

That makes dividing pay for smaller shares too. By the count of bytes, from four jobs on it is cheaper than each job's reading everything, so such a share is divided at a sixteenth of the usual size.

Each job's `column_share` in [the sizes](../benchmarks/sizes/night.toml) is from `tools/disk-check --divide-all`. For jobs 29 and 37 it could not be told from their other reads, and is a guess.

## Outputs

A task read its finished file for the digest, and then the daemon read it to check that. At Larkspur a file has 3 GB, and sixteen of them do not fit in a page cache of 8. Now the task hashes what it writes,
and every 8 MB has the daemon hash what is new in the file. Taking the task's word for the digest would have been simpler, but the store names no file that it has not read.

## Which plans are tried

The planner tries each count of pods, each code, and r for all stages or as `auto` would choose it. By hand we also tried these, and none is worth a search:

| | |
|---|---|
| Chunks of 48 to 512 MB | The night is the same within 1%. Under about 110 MB a stage has too many chunks |
| r=4 for the largest stage alone | It saves 0.3 hours of link, and costs as much of the disks and ten minutes of the cores |
| Fewer jobs at once | The planner lowers the count until the shuffles fit, and says so. The chosen plan runs twelve |
| Other counts of partitions | The pool takes them from a rule, so the planner does too |
| Other ways to share scans | They are part of the measured sizes. Not sharing would send about twice the bytes |

**Wrong guess: that the night wants r=4.** It nearly halves the link's bytes, but the night scans 410 TB once for each mapper, and each mapper writes and reads its own map output. That is 2,000 TB more.
`auto` does not know the disks' speed, and codes anyway, so the plan has to say `--coding 1`.

## What is left

- A scan reads and verifies whole chunks, whichever columns it needs, and twelve stages scan the largest table separately. That is most of what r=4 costs the disks.
- Both partners store and divide every uncoded stage, although only those with large outputs need the second.
- Dividing reads, writes and reads again what could have been divided as it arrived, if it arrived in order.
- `auto` should weigh the disks.

## Stock Spark's night

`tools/larkspur` scales stock Spark's own task metrics for the night at 10M rows: 4,028 MB scanned, 3,897 shuffled with zstd, 913 of outputs and 680 processor seconds. Outputs are kept twice, as ours are.
That makes 14.7 GB on the link at 30M rows, where 15.3 were measured. The count favours Spark, since it has no spills and no small blocks.

## Cards

A card sends its node's share of the link's bytes. It hears every frame that goes to an address that it has joined, which on 600 nodes is 2.5% of them, or all if the switches do not snoop. A large node has
0.3% of the keys, so most of what it hears is for others. That costs nothing at 10 Gbit/s, and is the bottleneck at 1.
