# A driver that does not make its own storms

**The problem.** On 150 machines [the night never finished](where-the-time-goes.md). The driver took sound nodes for sick ones and moved their tasks, and each move gave it and the link more to do.

## What the tasks' times showed

In the last try's log, the times of a stage's tasks bunched near 8, 16 and 32 s, on machines of every size. In four stages that map a table, even the quickest tenth took 7 s. No processor or disk does that. A queue does.

**First guess, right only in part: the codebooks.** The driver's machine got 2.6 MB/s of the full link. A codebook has up to 102 kB, and it travelled inside the code of every job that read its stage. One such launch on 150 nodes is 17 MB, or 6.5 s.
With that fixed, tasks still "ran" for 7 s, and some for 54, while their executors were idle. Looking at the live driver showed two more queues:

- **The driver still sent 17 kB for each task,** 441 MB in its first 160 s, with 15% sent twice. Most launches give a node one or two tasks, so nearly every task brought its stage's 10 kB of code. At one moment some 35 daemons missed their pings together, and their queues were dealt out again.
- **Results waited behind launches.** One thread of Spark's submits jobs and hands over results. Each moved task was a job of its own, 10,253 in nine minutes. The wait counted as the task's time, so more tasks looked late and were moved.

## The driver's bytes

| Option | |
|---|---|
| **A task names its codebooks, and an executor asks for each once** | Chosen (`CodebookService`). The driver keeps no record of who has what, and a replaced executor simply asks again |
| **No message when a job's code can be deleted** | Chosen (`InlineBinary`). Spark told all executors of every launch, even of one task. The first try's 1,190 launches meant 178,500 requests and as many answers |
| **One compressed stream of tasks for each executor** | Chosen (`TaskStream`), after it had first been set aside as not worth its memory. On the benchmark's 134 launches, a stream with a window of 2 MB takes the code from 1.14 MB a node to 0.27. On the machines, with 512 kB, all that the driver sent its executors fell from 17 kB a task to 4.5. Every task now simply carries its code, so `CompressedTask` and the executors' cache of code are gone. It costs the driver over a megabyte outside its heap for each executor |
| Compress the whole connection | It would shrink results too, but those cross many nodes' shares and not one. It needs a handler inside Spark's guarded pipeline. Not built |
| Compress the code with earlier launches as a dictionary | 0.23 MB with 16 of them, and 58 kB for the dictionary. It does nothing for the rest of a task. Not built |
| Multicast the code | These machines have no multicast, and the storm needs a cure that works without it |

## The thread that reads results

A task's time now ends when its result reaches the scheduler. All the tasks that one look at a stage moves or copies are one launch (`TaskSet.launchTogether`).
No task starts while 2,000 events are unread: in the simulation of Larkspur, 114,000 unread results had filled 6 GB of heap.

## Judging an executor

An executor counted as silent after 4 s, whoever was slow. Now the driver takes the delay that over a quarter of the reachable executors have in answering its pings (`SharedLag`, at most 30 s).
Twice that is added to the 4 s, and every stage allows its tasks for it, as it already did for lateness that its own tasks shared. An executor whose node had an outage gets no such excuse, and is no part of the crowd.

A fixed 60 s had been tried. It ended the storm, but a paused executor would then hold its tasks that long. With the new rule one paused executor is still noticed after 4 s. If over a quarter of them, and at least three, pause together, that takes up to 64 s.

Daemons are judged likewise. When over a twentieth of a wide pod's fall silent together, its stages wait for up to 8 s before they move anything, as they already did for half of any pod. A lost rack of a wide pod is therefore dealt with up to 8 s later.

## A lost node no longer frees every task to move

Moved tasks may fetch 3% of a stage's rows. That cap was lifted for the whole pod as soon as any node had failed, and among 600 one usually has.
It is now lifted only for a task that stands in for the failed node: one on its partner, or one whose rows were meant for it (`TaskCutter.absentees`). Only such nodes' queues are cut finely, too.

In `SpreadingTest`, a busy pair in a pod with an unrelated dead node made others fetch 34 of its partitions. They now stay within the cap of 12. The tests in which a lost node may cost a night a tenth pass as before.

## The driver's heap

`benchmarks/bin/larkspur-stage all-jobs` has 1.8 million inputs under way at once. The driver had held 8 to 9 GB for them, part of it requests for moved tasks.
A histogram at a quarter of the size showed 23 boxed numbers for each input, its table's name as a string of its own, two copies of each map of chunks, three empty lists, and a list of pairs for each of its four maps.
The boxes of numbers up to 524,288 are now shared, by a flag of the JVM, and the others are gone. One histogram at the full size then showed 2.87 GB alive, with the simulated executors' tasks. That is 1.6 kB an input.

A job is admitted only while its stages' inputs and those of the running jobs, at 1.5 kB each, fit in half of the heap.
Arrays in place of the objects for each input would save perhaps another half. They would rewrite every class that schedules a task, and were not needed for 3 GB. A fetch still lists its inputs one by one.

## The question for many machines

One host cannot give the driver a 150th of a full link, nor 150 executors. **With these changes, does the night on the same 150 machines finish, and how far is it from its limit of 323 s?**
The prediction, written before the machines started: it finishes in about 500 s, and fewer than 20 nodes are ever set aside.
