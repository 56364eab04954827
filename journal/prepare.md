# Shuffling an append before the night

## The problem

[Kept runs](kept-runs.md) spare the night the old rows, but it must still shuffle the new ones. If all of a day's rows are new, they spare it nothing, though the link is idle all day.

## The design

`carpool prepare` submits an ordinary night, in which each SQL job is replaced by a job `NAME@prepare` of the kind `prepare`. The driver plans those as it would the night, with the same shared scans, owners and probes.
So their runs have the names that the night will ask for. `PrepareRun` then runs only the stages that are kept.

Runs are made by the first task that reads a partition. So `RunMaker` runs a task for each partition of a kept stage, which asks for one row. Faults, restarts, cancelling and reports needed no new code.

| Option | Why not |
|---|---|
| A flag on the night, with the jobs' own names | The journal has one record for a name. Preparing would replace last night's outputs, or wait for a night that is still running |
| Shuffling inside `load --append` | The loader does not know the jobs, and a load would fail with them |
| Having the daemon divide its inbox | Only executors can decode and sort rows |

## Measured

`BetweenNightsTest` shows that a night that follows `prepare` maps no chunk of the log, and has its reference's bytes. No time was measured.
The most that it can save is the night's kept stages: their maps, their bytes and their division into runs.

## Runs on both writers

At first only the owners got the runs, and that could make the night dearer than a cold one. On three mirrored pairs with 8M rows and 40 Mbit/s, a cold night sent 159 MB and the night after `prepare` 421, of which 313 were copies of outputs.
In a cold night both partners have the rows in their inboxes, and both write the output. After `prepare` the inboxes were gone, and each job found copying its own output cheaper than copying all the runs.

`RunMaker` now runs its task on the second writer too, by the rules that a job's last stage uses (`ReplicaRows`). A partner that heard the frames needs no bytes. Any other writer is sent the rows again, which the report counts as copies of outputs.

| The second writer gets the runs | Because |
|---|---|
| If two nights' outputs of all the jobs that read the stage would pay for it | The runs are sent once and serve every later night. A job by itself, at night, counts only its own output of that night |
| If most of the older runs are on two nodes already, and the rest are no larger than the new slice | Otherwise the new slice would be copied at night, uncoded. Without the second condition, an append of 1.4 MB took 23 s on a link of 8 Mbit/s, seemingly to copy older runs |

Making second runs always was the other option. It doubles the sorting and the disk for stages that feed only small aggregates, and on a pool without pairs it doubles the bytes.

A second fault hid behind the first. The expected output of a job was looked up under the name `NAME@prepare`, whose output is empty, so from the second `prepare` on no stage had listeners. It is now looked up under the job's own name.

| MB on the link | `prepare` | The night after it | Its outputs |
|---|--:|--:|--:|
| Jobs 01, 02, 03, 19, 20, 25 and 26 over 4M scans, on three mirrored pairs at 40 Mbit/s | 18.1 | 0.6 | 123 |
| One window over 0.8M rows, on the same pairs without multicast | 34.2, of which 17.1 for second writers | under 0.1 | 11.4 |

The second row shows the price. At a22d72f1 that `prepare` sent 17.1 MB, and the night 11.5. Without multicast the second copy costs more than one night's output, and is repaid on the second night. With no earlier output to go by, the output had been guessed as large as the stage.
