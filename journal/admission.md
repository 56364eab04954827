# Admitting jobs by bytes, and refusing those that cannot fit

## The problem

A pod ran twelve jobs at once, whatever its size. Sixteen of the benchmark's jobs read its largest shuffle, which stays on the disks until the last of them ends.
And a shuffle that was too large for the disks failed only once it had filled them.

## Admission

`JobAdmission` starts a job when three things have room. A stage that a running job has claimed is not counted again, and a job that would run alone always starts.

| Room | What a job takes |
|---|---|
| The disks' free bytes | Each shuffle of a table r times as map outputs, and twice on each receiver, as an inbox and as runs |
| A quarter of the daemons' heaps | The lists of those shuffles' pieces |
| The driver's heap | 80 MB |
| Half of the driver's heap | [1.5 kB](driver-at-scale.md#the-drivers-heap) for each chunk that each of its stages reads |

The 80 MB is not a measurement. It gives the smallest driver the twelve jobs that it is known to manage, and a driver of 4 GiB 51. Executors' memory is not counted: Spark divides it among the tasks, of which a core runs one.

## Refusal

`RoomCheck` maps four chunks, and the largest, of a stage that reads over an eighth of the room, which is the pod's disks less its tables. It scales up the smallest sample, and counts one map output and one inbox. If even that does not fit, the stage is refused, with the sizes.
A stage with a generator is also refused if its sample alone does not fit, and a smaller stage is checked [once a map finds a disk full](bugs/expanding-shuffle-is-not-refused.md).
Jobs that may be refused start first. That was not enough, since such a job could still wait for hours behind another night's jobs, a higher priority, or a shuffle that only just fits.
So the same sample is taken at once for each job that must wait (`JobRun.lacksRoom`). If it predicts a refusal, the job starts without admission. Only the stage's own check ever refuses,
so a wrong prediction, as when kept runs leave little to shuffle, merely starts a job early.

| Option | Why not |
|---|---|
| Refusing by the plan's estimate | It takes all columns to be equally wide, and most filters to pass everything. It would refuse jobs that fit |
| Refusing by a sample that is taken before the job starts | The adaptive planner may still broadcast the other side, or prune the table. And kept runs leave only the new rows to shuffle |
| Going by the free bytes | Other jobs' shuffles will give theirs back |

**A wrong first version** also refused a job that wanted 2% of the rows, because it shared its scan with one that wanted all. A job whose shared scan is refused is now planned again by itself.

## Not done

Only shuffles of tables are checked. A later stage or an output that is too large still fails when the disks are full.
Three kinds of job are refused only when they start: a join of which one side might yet be broadcast, a job that needs another, and a job that a new driver finds waiting. Programs and scripts are not checked.
