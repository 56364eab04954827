# Key stripes: a sort shares a shuffle

## The problem

Job 24 sorts the log by shipment, and sixteen other jobs share a shuffle of the same rows by shipment. The sort mapped the log four times more and sent it twice more, once for its owners and once for
its replica writers. It did so every night, because range bounds move with each append. At Larkspur that is 33 TB before coding, or about 0.7 hours of the link.

A file of a sorted output has a range of keys, and a hash spreads each range over all nodes. So either those rows cross the link again, or the shared shuffle must keep near keys together.

## The options

| Option | |
|---|---|
| Ranges with sampled bounds, for all the jobs | Runs could be kept only with frozen bounds, and then every new id falls in the last range |
| Stripes for every shuffle by a dense integer key | A job's files would not depend on its night. But a table that is stored in the key's order would lose its coding, since a chunk then has rows for one owner, and it would lose it in nights with no sort too |
| Stripes, after which each other job shuffles its result by hash | Those jobs keep their bytes, but job 25's result is larger than the log |
| **Stripes, in nights that have such a sort** | Chosen. The choice is one of the job's `Decisions` |

## The design

A key's partition is `(key >> shift) mod partitions`. Each task of the sort reads one partition, sorts it, and starts a new file at each stripe. The driver numbers all files by their stripes.

- **The choice** (`KeyStripes.choose`) goes by the plans alone. It is recorded, and stands for as long as the job's tables do, so a job that is run again alone, or with `--no-share`, writes the same bytes.
  That makes `--no-share` somewhat dearer than it was. The price is that a job's files now depend on which jobs it first ran with.
  At first any jobs that were planned together took part. But timing and faults decide which those are for jobs that need others, and in a pool of several pods, so these get no stripes.
- **The width** comes from one scan of the key's column, which gives its exact span and a sample by row numbers. It is a power of two, with 2 to 16 stripes for each partition. It is in the stage's router,
  and so in the name of its kept runs. Those stay good until the span of the keys doubles or halves.
- **Uneven keys.** If the sample gives a partition over 2.5 times the mean, the stage goes by hash after all, and the sort takes its own shuffle. The sort's other columns were then sent for nothing,
  so a sort shares only if half of its columns are sent anyway.
- **Joins.** All shuffles that one stage reads get stripes, or none does. That is decided when the final plan is cut, after every rule that follows the rows, so no rule need know of stripes.
  The joined tables may lose their coding, so together they may be at most a third of the sorted one.
- **No request beside it.** Job 04 took a [reply](replies.md), although the shared shuffle has all its columns. A job of one shuffle now gives its reply up if it can read the stripes.

The first plan was a task for each stripe, which needs no change to the commit. But every stripe's task would read its whole partition, which at Larkspur is the log two to four times over from disk.
So a `Part` became a list of files. A later driver adopts a part only from a node that has all of them.

**One second delivery.** Each job used to send its last shuffle to replica writers of its own. Jobs that read the same shuffle now take the same writers, and it is sent to them once (`Shuffled.sendAgain`).

## Measured

One run of the night and of the next night, over 3 million scans, on 2,5,1 nodes with a shared executor, at r=4 and 30 Mbit/s. The host was too busy for times to mean anything.
The figures are the report's. All 40 outputs of the next night had DuckDB's rows, job 24's were in order, and jobs 04, 23, 24 and 25 had the bytes of their references.

| MB | Cold night | Next night |
|---|--:|--:|
| The log by stripes of shipments, for job 24 and the others together | 8.5 | under 1 |
| Its one delivery to the replica writers of jobs 24 and 25 | 8.7 | under 1 |
| `shipments` by stripes, and again for job 25's replica writers. It is too small to be kept | 2.8 | 2.8 |
| Job 04's request, which it has given up since | 2.0 | under 1 |
| All shuffles | 46.1 | 23.7 |
| Of those, pulled | 14.7 | 15.1 |
| All second copies, for outputs of 225 MB | 15.8 | 4.4 |

Stripes code less well than a hash. The log gained 5.5 by stripes, where its shuffles by hash gained 6.7 to 7.7, and `shipments` gained 2.8. That costs about 3 MB, against two more deliveries of the whole log.

**The pulls are no waste.** They are the later shuffles of jobs such as 18, 29, 30 and 31, whose inputs are on one node, so their owners fetch them. They are most of the next night's bytes.
**Nor are the large second copies files.** They are the coded shuffles of jobs 24 to 26, sent again to replica writers. On a grid no second node can cancel what an owner can, so only mirrored pairs avoid them.

## Not done

- Strings, dates and timestamps as leading keys, sorts of some folders of a table, and sorts in programs.
- A table whose span of keys hovers at a power of two may change its width from night to night, and each change costs a cold night.
- `explain` plans a job by itself, so it shows the sort's own shuffle.
