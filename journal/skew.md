# Skew

## The problem

All rows with one key go to one task. In `benchmarks/skew`, half of 30M parcels are one customer's: the join's last stage took 8.0 s of the job's 10.8,
and one part file was 11 times the size of the others. The night has no such join. Its largest partition, one customer's tenth of job 34, takes seconds.

## Owners by size

A stage that is not joined to another looks at its first eighth, and if a partition is over 1.8 times the mean, owners are chosen by
size, which puts a hot key on a large node. That changes no byte, so it is always on. It does not shorten the one long task.

## Splitting a join

| Option | |
|---|---|
| Spark's adaptive execution | It decides by compressed sizes and by which stage ends first, which breaks P1. |
| Sample every join | A job's bytes may not depend on what it is run with, so every join would give up [sharing](sharing.md), and wait for two more stages. Not built. |
| Sample in the driver, while planning | Planning would fetch chunks for every join, and `reference` would need the verdict from the journal. Not built. |
| **Sample where the job says `SKEW`** | Other jobs pay nothing. |

One stage draws 30 keys a partition, with a generator seeded by the chunk's number. A second names the keys with more than a partition's share. Both are
ordinary stages, with fingerprints and accepted roots, so a second attempt, another r and `reference` all find the same keys.

Rows with a hot key are dealt to up to 64 lanes in turn, the other side's rows with that key are repeated in each, and the lane is one more join key.
Dealing by a hash of the row would not spread equal rows, and dealing by chunk would make units too unequal to code. Spark's own row number counts as not
deterministic, which would leave the stage uncoded; hence `NumberedExec`.

| 2,10,3 pod, unlimited link, one run each | Job, s | Sample, s | Last stage, s | Largest part, MB | Shuffle MB | CPU s |
|---|---:|---:|---:|---:|---:|---:|
| Plain | 10.8 | | 8.0 | 30 | 132 | 78 |
| `SKEW` | 6.2 | 0.6 | 1.9 | 5 | 152 | 107 |

The shuffle grows, by the lane's column and because the hot key's rows no longer lie together. So on a slow link the hint can lose.
