# A partial aggregate on a shared shuffle

## The problem

At Larkspur's size a chunk of telemetry covers 13 seconds, and has no truck twice. So an aggregate by truck and day shrinks nothing in the map, and sends all 692 billion rows.
[The projection](full-size-projection.md) showed three jobs doing that, although four others already shuffle the whole table by truck.

[Sharing](sharing.md) did not cover them. It leaves a job's groups in the shared shuffle's partitions, which is allowed only if another aggregate moves them at once. These three jobs join their groups.

## Options

| Option | Outcome |
|---|---|
| Leave the groups where they are, and shuffle the join's other side by truck too | It would save one more small shuffle, but a job's bytes would depend on what it shares with |
| Always aggregate on the shared shuffle | Job 29's other aggregate has nearly as many groups as rows. It would send as much as before, uncoded, and on every night |
| **Aggregate on the shared shuffle where samples show a gain, and shuffle the groups as planned** | Chosen |

## The design

`AggregateRides` puts the shared shuffle in the place of the table beneath a partial aggregate. The aggregate must ignore order, and the shuffle must already have all the table's rows and the columns that it needs.
The groups then go to the partitions that they would have had, so the job's bytes do not change, and the shared stage does not either.

`UselessRides` takes the job off again unless two samples agree. A few chunks must leave at least one group for ten rows, and one key in 32 of the shuffle must leave at most a quarter as many groups.
From 256 partitions on, the second sample is 16 whole partitions, which spares Larkspur's disks 44 TB a night.
The quarter allows for what the job gives up: its own shuffle could be coded and kept. `UnevenSharing` keeps it off a shuffle with a hot key.

Tables of under 50 million rows are left alone, so the benchmark's night is planned as before.

## What it gave

These are the projection's figures, from samples. The rule has not been timed on a pool.

| Job | Groups by | TB before | TB after |
|---|---|--:|--:|
| 29 | Truck and day | 8.0 | 0.1 |
| 32 | Truck and day | 1.5 | 0.2 |
| 17 | Truck and hour | 1.4 | 0.4 |

**A wrong guess.** We expected job 16's distinct trucks and drivers to ride too, for another 6 TB. The rule left that job alone, and we have not looked into which test it failed.
