# What a fault cost

**The problem.** A report showed a slow night, but not why. An operator wants to know which fault cost how much.

| Option | |
|---|---|
| The night's time less that of a night without the fault | That is the true cost, and `benchmarks/bin/fault-costs` measures it. A pool has no such night to compare with. |
| **The time from the fault until the work that it set back is done again** | Chosen. It is an upper bound where other work goes on meanwhile. |

The scheduler notes a `Setback` whenever it gives up a task or a result, counts each of its inputs that gets another task, and ends it when they have results. `FaultLog` adds the time that it took to notice the node, which is when shuffles wait.
Time that several setbacks of a node share counts once. A shared stage's setbacks go to the first job that ends, so that a night's jobs add up.

**A lost driver's time needs no clock that two machines share.** Each daemon tells a new driver how long ago the last one pinged it. The tasks that were running then are not counted, for no record of them is kept.
Setbacks live in the driver until their job ends, so they are lost with it. A node that was down before a job began has no line.
