# The driver's loop with a whole night's stages

**The problem.** [On 600 nodes](fleet.md) the driver's loop was silent for over a second 29 times, once for 9.5 s, with twelve jobs and 3.7 million maps. The simulation of [one large stage](large-stages.md) had not shown that.
`benchmarks/bin/larkspur-stage night` now starts twelve stages of 77,000 inputs at once, at r=4, on 600 simulated nodes. That makes 240,000 tasks. A probe asks the loop a question every 5 ms, and notes the loop's own CPU time until the answer.

**No run was taken to its end,** and the host was overloaded in all, so wall times are far too long. The last covered the start of all stages, a dead node in the maps and one in the sending. Two of the twelve stages were shuffled when it was stopped, 20 s after its last reading.

| Build, each with the changes above it | Run for | Host's load, on 32 cores | Silences of over 1 s, wall time | What the loop did |
|---|--:|--:|--:|---|
| Before | 200 s | 40 | 29, up to 6.4 s | 86% ticks, each of which looked at every queued task several times. Six full collections took 2.0 to 4.2 s |
| Ticks look at running tasks and at one task of each queue; G1 | 300 s | 50 | 12 or more | Still 85% ticks: ended tasks waited in a backlog, and counted as running. They filled the heap, which cost one full collection of 2.0 s. Other pauses took up to 0.18 s |
| Ended tasks are dropped from ticks; tasks of 10 s in place of 2.5 s | 570 s | 110 | 12 or more | 76% ticks. No stage had begun to send |
| One long step in each turn, 64 outcomes in each turn, and ticks that rest | 180 s | 110 | 3, up to 2.3 s | **At most 0.27 s of its own CPU time between two answers.** The longest collection took 0.98 s of wall time |

**Wrong guess: that the ticks were only too slow.** The backlog of outcomes ran one action in each pass through the loop's queue. When ticks filled the passes, outcomes starved, ended tasks piled up, and ticks grew longer still.
So a large stage's tick now rests ten times as long as it took, up to 2 s, and the backlog runs 64 actions at a time.

**Slices were not enough for twelve stages.** Each stage yielded after a slice, but a ping then waited for one slice of every stage. `Loop.later` now lets one deferred step into the queue at a time, whichever stage it belongs to.

**The collector.** A driver with a heap of 4 GB or more gets G1. Smaller ones keep the parallel collector, whose full collections are short there. G1 has run only in this simulation.

**The driver's pauses count against no node.** Pings were already counted and not timed, but tasks were timed. When only one or two nodes had tasks, a pause of 5.5 s was held against them (`PausedDriverTest`).
Tasks are now judged by `AwakeClock`, which advances at most half a second between two ticks. The median that they are compared with still includes the pauses: a task that worked through a pause would otherwise seem quick, and make the next ones look late.

## Kept runs, replies and reducers

**Wrong guess: that the maps are the loop's hardest work.** `benchmarks/bin/larkspur-stage next-night` (`WideNightTest`) runs whole jobs on the same 600 nodes, up to their outputs' second copies.
Each has 100 kept slices of 10,880 partitions on both partners, which is 2.2 million listed runs. One more job has a reply of 3.5 million pieces. A node dies among the reducers.
The table gives the loop's own CPU time between two answers, in single runs with two such jobs, at a load of 80 to 140 on 32 cores.

| The step | Before | What changed |
|---|--:|---|
| Reading the nodes' lists of runs | 3.9 s | Each node's page gets a turn of its own (`Loop.inTurns`). So do the requests that fetch or drop runs |
| Finding each partition's keepers, twice | 2.6 s | Looking each slice up once left 1.2 s, mostly cache misses in a hash table for each slice. `RunTable` has arrays, and `KeptStage` is made off the loop |
| Having 600 nodes check a reply | 1.8 s | A request that names over 2,048 inputs gets a turn of its own |
| The same, if all the nodes must fetch | 22.7 s | Likewise |
| Starting a stage's reducers | 2.5 s | Grouping tasks by their shuffle hashed a list of all its partitions, for every task |
| Choosing replica writers | 2.5 s | It listed all the nodes, and which of them were available, to find each part's first |

`Loop.inTurns` keeps only one of its steps among those that wait for `later`. Otherwise a large stage's ticks, which notice its lost tasks, would wait behind thousands of pages.

One run had twelve such jobs, before `KeptStage` had left the loop and while `RunTable.runsOf` still made an object for each run. In 18 minutes the loop's longest stretch of own work was 1.003 s, in `KeptStage`, and the next were 0.5 to 0.86 s,
as a stage's reducers started. By the wall clock it was silent for over a second 26 times, and for up to 4 s, at a load of 45 to 80. **That run did not end:** it was stopped by its time limit, among the reducers. At the rate of the smaller runs it would have needed
about that long, but that it was only slow has not been shown. The last two changes have not been timed at this size.

## Spark's scheduler falls behind too

**Wrong guess: that the run was only slow.** In another, Spark's scheduler fell behind, so that tasks neither started nor ended. The driver excluded about 190 nodes for that, and replaced 250 executors whose killed tasks seemed not to end.
Each task that moved was one more Spark job, to which every executor was offered, so it fell further behind. Placing those tasks held the loop for 2.3 s.

Now `AwakeClock` and the reaper stand still while the scheduler takes over half a second to answer (`BusySchedulerTest`). A job is offered only free cores of nodes for which it has tasks, and a turn of the loop places at most 500 inputs on 600 nodes.
With these together, **the run ended:** 13 jobs, 360,000 tasks, and no sound node excluded, in 1,527 s. The loop's longest stretch of own work was 0.42 s, and the longest collection 0.83 s.
By the wall clock it was silent for over a second 73 times, and once for 14 s. The host had a load of 130 to 540 and ran out of memory once, so the wall clock's bound is not shown.

`WideBenchmarkNightTest` has all 104 stages of the benchmark's 40 jobs, with empty samples and broadcasts. On 60 simulated nodes, with 200 chunks a table and 1,088 partitions, the loop was silent for at most 0.41 s.
`benchmarks/bin/larkspur-stage all-jobs` is the same at full size, and has not been run.

**Still open.** Spark's DAG thread takes about 60 µs to decode each map's report, which limits a driver to some 16,000 maps a second. No simulation loses both partners of a pair.
