# A driver that does not make its own storms

**The problem.** On 150 machines [the night never finished](where-the-time-goes.md). The driver took sound nodes for sick ones and moved their tasks, and each move gave it and the link more to do.

## What the tasks' times showed

**Wrong guess: that small machines with slow disks were being judged too harshly.** In the last try's log, the times of a stage's tasks bunched near 8, 16 and 32 s, on machines of every size.
In four stages that map a table, even the quickest tenth took 7 s. No processor or disk does that. A queue does.

The driver's machine got 2.6 MB/s of the full link. A task's code is about 10 kB, but a codebook has up to 102 kB, and it travelled inside the code of every job that read its stage, and of every launch of a moved task.
One such launch on 150 nodes is 17 MB, or 6.5 s. All connections share the driver's rate, so all those tasks began late together, and so did every ping behind them.

## The driver's bytes

| Option | |
|---|---|
| **A task names its codebooks, and an executor asks for each once** | Chosen (`CodebookService`). The driver keeps no record of who has what, and a replaced executor simply asks again. A shuffle with 18 readers sends its codebook once to a node, and not 19 times or more |
| **No message when a job's code can be deleted** | Chosen (`InlineBinary`). Spark told all executors of every launch, even of one task. The first try's 1,190 launches meant 178,500 requests and as many answers. An executor now keeps its latest 4 MB of code |
| One compressed stream for each connection | On the benchmark's 134 launches it would take the code from 1.14 MB a node to 0.27, and shrink tasks and results too. It needs about 3 MB of memory for each executor in the driver, and a handler inside Spark's guarded pipeline. Not built |
| Compress the code with earlier launches as a dictionary | 0.23 MB with 16 of them, and 58 kB for the dictionary. The rest is under a thousandth of a wide night's bytes, so it was not built either |
| Multicast the code | These machines have no multicast, and the storm needs a cure that works without it |

## Judging an executor

An executor counted as silent after 4 s, whoever was slow. Now the driver takes the delay that over a quarter of the reachable executors have in answering its pings (`SharedLag`, at most 30 s).
Twice that is added to the 4 s, and every stage allows its tasks for it, as it already did for lateness that its own tasks shared. An executor whose node had an outage gets no such excuse, and is no part of the crowd.

A fixed 60 s had been tried. It ended the storm, but a paused executor would then hold its tasks that long. With the new rule one paused executor is still noticed after 4 s. If over a quarter of them, and at least three, pause together, that takes up to 64 s.

## A lost node no longer frees every task to move

Moved tasks may fetch 3% of a stage's rows. That cap was lifted for the whole pod as soon as any node had failed, and among 600 one usually has.
It is now lifted only for a task that stands in for the failed node: one on its partner, or one whose rows were meant for it (`TaskCutter.absentees`). Only such nodes' queues are cut finely, too.

In `SpreadingTest`, a busy pair in a pod with an unrelated dead node made others fetch 34 of its partitions. They now stay within the cap of 12. The tests in which a lost node may cost a night a tenth pass as before.

## The question for many machines

One host cannot give the driver a 150th of a full link, nor 150 executors. **With these changes, does the night on the same 150 machines finish, and how far is it from its limit of 323 s?**
The prediction, written before the machines started: it finishes in about 500 s, and fewer than 20 nodes are ever set aside.
