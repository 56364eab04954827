# Neighbouring keys go to the same partition

## The problem

At Larkspur's size, job 23's request took 8.5 TB, although its columns take 2.5 TB in the table. A chunk's event ids ascend in small steps, and a block stores the steps.
A hash deals the ids to 10,880 partitions, which adds up to 13 bits to each step of every ascending column. Each row also needs four bits to name its partition within its share.
Partial aggregates sort their groups, so jobs 09, 10 and 16 lost in the same way.

## The options

| Option | Outcome |
|---|---|
| Encode more rows at once | Not tried. It would spread a block's header over more rows, but leave the steps as long |
| [Stripes](key-stripes.md) | They are millions of keys wide, so that each is a file. A chunk of ascending ids would go to one owner, and could not be coded |
| Hash a distinct value to one of 64 buckets within its group | Not built. It would suit job 09, but not jobs 10 and 23, which have no groups |
| **Hash each integer key without its low bits** | Chosen |

## The design

`NeighbourKeys` changes a table's shuffle only if its readers regroup all their results at once: into a [reply](replies.md), or into an aggregate that ignores order. No output byte then depends on the choice, so it may follow the chunks, and is not recorded.
A shuffle that other jobs share stays as it is. The rule maps up to four chunks twice.

1. The first sample counts in how many bits each key differs from the row before. A key that seldom changes stays whole. Any other integer loses its median number of bits, and 3 to 12 more. A key of another type is left out.
2. The second routes the rows by those ten candidates. Of those whose fullest partition has at most 2.5 times the mean, it takes the first that keeps 128 rows in succession together, or nearly as many as any does.

The median matters: one scan in a hundred repeats an event of up to a day before, and a rule that kept those with their neighbours too would have dropped nearly all the bits.

The sampled chunks are those with the least digests, so a day's append to 27 changes the sample once in seven nights. If the choice changes with it, that stage's [kept runs](kept-runs.md) are shuffled again.
Runs are still sorted by the whole key. Tables of under 50 million rows are not sampled, so the benchmark's night is planned as before.

## What it gave

These are [the projection's](full-size-projection.md) figures, from the real encoder on one full-size chunk.

| TB, uncoded | Before | After | Bits left out |
|---|--:|--:|---|
| Job 09's distinct counts | 16.2 | 13.6 | 23, 22 and 18 |
| Job 10's events | 8.4 | 4.0 | 16, and all of the facility |
| Job 16's distinct counts | 6.2 | 2.6 | 18 and 20 |
| Job 23's request | 8.5 | 2.7 | 17 |

Job 23 is within a tenth of its roofline, which is its columns' 2.5 TB in the table. Job 10 is at its own, of 4.0.

**Wrong guesses.** We expected 10 TB of job 09. One shift must serve a hub and a depot, whose ids lie about 200 times further apart, and the hubs must stay even. Its codebook also costs it 1.8 TB in the projection, which trains that on sparser groups than a driver would see.
We expected job 23's reply to shrink too. It stayed at 2.1 TB.

## The risk

A region of the table whose keys are far denser than in all the sampled chunks would make a long task. That costs time, and never a row. `spark.carpool.hotKeys.minRows` above a hundredth of the table's rows turns the rule off.
