# Asking for indexes, and keeping them current

## The problem

An index that the first night builds does not make that night shorter, and after an append the night must still shuffle the new rows. The link is idle all day.

## Building at a load

**The loader declares, and a job builds.** `load --key` checks the key before it uploads a row, commits the table, and notes the index in the register. The command then submits a job `TABLE@index` of the kind `prepare`, and waits.
So faults, restarts and the report needed no new code, and a failed build leaves a table that is whole. `load --for` is `prepare` of those jobs, under the names `NAME@load`.

| Option | Why not |
|---|---|
| The loader shuffles the rows as it reads them | It has one copy of each row, so nothing could be coded |
| The job declares the index too | A night file's `index` would wait for a place among the running jobs before its night could be submitted, and a misspelt key would be found only after the load |
| `--for` founds an index for every key that some job shuffles by | One job's own kept shuffle has its filter and only its columns, so it is smaller. Only a table that would get no index at all gets one by its most shuffled key |

## After an append

`IndexUpkeep` runs in the driver, when two of its looks in a row, ten seconds apart, find the pod idle and the same table newer than an index's last reader. Two looks keep it out of the middle of a `load --all`,
and out of the gap between a scheduler's append and its `run`.

| Option | Why not |
|---|---|
| The append submits a detached job | `carpool report` and the dashboard would show it in place of last night, and programs' appends would submit nothing |
| A low priority, without stopping | Tasks that have begun keep their cores, and frames their share of the disks. A night that claimed the same stage would inherit its priority |
| Every append waits for its indexes | A loader would need a running driver, and would queue behind a night. `--key` and `--for` do this for those who want it |

It releases its stage before any job can claim one, and leaves the finished maps as a cancelled job does.

## Measured

The benchmark's 40 jobs over 4M scans, on three nodes of two cores with a link of 60 Mbit/s and `CARPOOL_WARM_UP=0`. It is one run each on a busy host, so the seconds are rough. The 40 outputs after `load --for` equalled DuckDB's.

| | Load: s, CPU s, MB | Night: s, CPU s, MB | Both: s, CPU s, MB |
|---|--:|--:|--:|
| a22d72f1 | 42, 82, 122 | 74, 317, 108 | 116, 399, 230 |
| `load --for` | 86, 233, 205 | 58, 237, 37 | 144, 470, 243 |

The night takes 0.78 of the time and 0.35 of the bytes. **But the load and the night together take 1.24 times as long, where the goal was no longer.** We have not profiled why.
The likely reasons are that all 40 jobs are planned and probed twice, and that the link's work no longer overlaps any reducer's. The first does not grow with the rows.

A job that was submitted in the middle of an upkeep stopped it, reused all 20 of its maps, and sent 7 kB.

## Not done

- It covers the whole table, even if jobs read only the last days.
- A drop, or the loss of a node, does not start it. The next job that reads the index makes the missing runs.
- An index whose stripes are those of another table is brought up to date only by a job that joins the two.
- Its bytes are in no report.
- The size that `tables` shows counts the newest rows as they were shuffled, and not as runs.
