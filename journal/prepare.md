# Shuffling an append before the night

## The problem

[Kept runs](kept-runs.md) spare the night the old rows, but it must still shuffle the new ones. If all of a day's rows are new, they spare it nothing, though the link is idle all day.

## The design

`carpool prepare` submits an ordinary night, in which each SQL job is replaced by a job `NAME@prepare` of the kind `prepare`. The driver plans those as it would the night, with the same shared scans, owners and probes.
So their runs have the names that the night will ask for. `PrepareRun` then runs only the stages that are kept.

Runs are made by the first task that reads a partition. So each kept stage gets a reader that asks for one row of each partition. Faults, restarts, cancelling and reports needed no new code.

| Option | Why not |
|---|---|
| A flag on the night, with the jobs' own names | The journal has one record for a name. Preparing would replace last night's outputs, or wait for a night that is still running |
| Shuffling inside `load --append` | The loader does not know the jobs, and a load would fail with them |
| Having the daemon divide its inbox | Only executors can decode and sort rows |

## Measured

`BetweenNightsTest` shows that a night that follows `prepare` maps no chunk of the log, and has its reference's bytes. No time was measured.
The most that it can save is the night's kept stages: their maps, their bytes and their division into runs.

## Not done

Only the owners get the runs. A replica writer copies a prepared slice during the night, uncoded.
