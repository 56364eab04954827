# Simulating the exchange

The exchange's promises are about what happens when faults meet at the wrong moment, and real
processes meet few such moments in an hour. So the exchange takes its clock, network, disk and
randomness as arguments, and `shuffle/src/test/java/carpool/shuffle/sim` runs it on one thread
from a seed. The same seed gives the same digest of every event's time and every message; a test
asserts it.

    mvn -pl core/shuffle -am verify                       # 1,000 seeds: 15 s on two cores
    mvn -pl core/shuffle -am verify -Dcarpool.sim.first=8428 -Dcarpool.sim.seeds=1
    tools/planted-bugs

## What is real and what is modelled

| Real | Modelled |
|---|---|
| All of `coding` | The link: TCP calls and UDP frames, by their contracts only |
| `NodeExchange`, `LocalExchange` and their files (on Jimfs) | Spark, its executors, and the rows (seeded bytes) |
| `Pod`, `Shuffle`, `Dispatch`, `Twins`, `Trial` | The job runner that chains stages and starts a job afresh |
| `Publication`, which decides what may be committed | The journal with its epochs, the election, and the blob store |

So **the commit's ZooKeeper transaction is not simulated**: `pool`'s tests run it against real
keepers. One thread also means that races between the daemon's threads are out of reach, and the
link model has no bandwidth, so nothing here says how long recovery takes.

A run has 4 to 8 unequal nodes, a complete or grid layout, a coded stage, an uncoded stage and
published parts. Some have twins, a trial, skew, mostly empty pieces, or a mapper that is not
deterministic. Of ten seeds one is calm, four have one fault (half of those for ever), one has
restarts of the driver or of everything, and four have 2 to 12 of the 21 faults in `Fault`.

`Promises` is checked after every event:

| | Invariant |
|---|---|
| P1 | A deterministic job's parts are those computed with none of the exchange. |
| P2 | At the commit each part is synced on two nodes, on two hosts where there are several. A disk lost in the last 3.5 s that the driver was awake is excused, and so is rot after the sync. |
| P3 | Every byte that any reducer is given, even one that then fails, belongs to the accepted outputs, once and in order. The roots were durable first. |
| P4 | Every run ends. One fault, or any number of restarts, never fails a job. A deposed driver writes nothing. |
| P5 | A driver with healthy nodes maps what its predecessors left intact only to add missing replicas: on other nodes, once on each, up to r in all, and before the stage's roots are durable. |
| P6 | In calm runs, whose pieces are 20 KB or more, the coded stage repairs nothing and measures at most 1.5x its computed bytes. |

## What it found

The first 1,000 seeds passed. Of the first 12,000, 9 broke an invariant, and 27 more jobs failed
for having used up their retries. No wrong output was ever seen.

| Bug | Seeds | Fix |
|---|---|---|
| A node wiped and restarted between two pings still counted as holding a part, which was committed with one copy (P2). | 8428 | A ping's answer says whether this daemon has heard from this driver before. |
| A node that only the driver can reach reported every output lost, and was believed. All was mapped again, and a job that is not deterministic started afresh until it failed. | 2094 and 5 more | When a pull meets silence, both ends ping some peers. One that misses most of them counts as unreachable until that changes. |
| A part that could not be copied was written again on the same node, eight times. | 1494 | The nodes that lost a part are remembered and tried last. |
| A job that started afresh gave its maps to the node that had just corrupted them. | 2021 | That node is benched. |
| Retries had no delay, and once every candidate had failed they all went to the first. | 27 failed jobs | Retries wait for the next tick, go round the candidates, and back off from 0.25 to 8 s. A node whose tasks keep failing is benched. |

For the second, counting complaints against a node would need no new request, but one silent pair
does not say which end is at fault. It was not tried.

After the fixes, **100,000 seeds broke no invariant**: 109 million events and 151,911 drivers, in
274 s on 8 threads. Each kind of fault struck an unfinished job at least 8,573 times. 99,979 jobs
completed. The other 21 were not deterministic, met several faults, lost accepted output four
times, and said so.

## What reading and fuzzing found

- The driver looked at every unfinished input whenever a task ended. A stage of 4,000 inputs took
  9 s of its time and one of 8,000 took 25 s. Now 100,000 take 11 s (`LargeStageTest`, on a busy
  machine). The pull queue had a similar scan.
- An exception in the driver's handling of a result vanished into a future, and the stage hung.
- Silence was timed, so a driver that stalled for 2.5 s would suspect every node at once and take
  outputs for lost. It now counts its own beats.
- The theoretical load threw if more than r nodes had an output, as they can after a restart.
- A collection too large for the disk kept the room that it had taken before it was refused.
- Fuzzing: asking for a bundle of no bytes overflowed the stack, and a file name in the inbox's log
  was not checked. Since then `ExchangeFuzzTest`'s eight targets have each taken a million inputs
  with no crash, no wrong row and never 8 MB allocated for one.

## Planted bugs

`tools/planted-bugs` changes one line of a copy of the sources, and requires the named invariant to
break. Product code has no switch for this.

| Bug | Caught by | Seeds of 1,000 |
|---|---|---|
| An owner does not verify a bundle | P3 | 32 |
| A reader does not verify a piece | P3 | 15 |
| A unit is delivered twice | P3 | 999 |
| A reader does not check that it has every piece | P3 | 11 |
| Fencing: a node obeys a deposed driver | P5 | 3 |
| Fencing: the *model* of the journal has none | P4 | 37 |
| Fencing: the real journal has none | `pool`'s `AttemptTest`, not the simulation | |
| Both copies may be on one host | P2 | 141 |
| Earlier map outputs are ignored | P5 | 119 |
| Frames are decoded wrongly | P6 (the rows stay right: they are pulled) | 78 |
| A failed task is never tried again | P4 | 72 |

## Again at ad14cb8

| | |
|---|---|
| Seeds 0 to 99,999 | No invariant broken: 108.5 million events and 151,900 drivers, in 287 s on 6 threads |
| Faults | Each of the 21 kinds struck in at least 8,571 runs |
| Jobs | 99,979 completed. The other 21 said that lost output could not be made again |
| Planted bugs | All 11 caught, by as many seeds as above, but 71 for the last |
| Fuzzing, a million inputs a target | Nothing found by `ExchangeFuzzTest`, `FuzzTest`, `StoreFuzzTest`, `BlockFuzzTest` or `ParsersTest` |

The P6 invariant now covers offers to twins. Two things are outside the tests, and were tried once with temporary edits:

- Nothing asserts that `Twins` gets as far as supplying its twins. It did in 342 of the first 1,000 seeds.
- The fuzz seed for `Request.Read` names an empty partition. A million mutations of a read of real rows gave no crash and no wrong byte.

## Whole nights, with the real runner

The simulation above has one job, and a model of the runner. So it says nothing of shared shuffles, kept runs, or what one night leaves to the next.
`NightSimulationTest`, in the `spark` module, runs those from a seed too.

    tools/test NightSimulationTest -Dcarpool.sim.first=7 -Dcarpool.sim.seeds=20

| Real, on simulated time | Real, but each call ends within its event | Modelled |
|---|---|---|
| `Leader`, `NightRunner`, admission, stages, kept runs and the coordinator | ZooKeeper and the journal; Spark's planner | The link |
| Each of four nodes' `ShuffleWorker`, with its files | Tasks, on a local Spark; the blob stores | Spark's scheduler; the election |

A seed has ten nights of three or four jobs, at r = 1 to 3. Each day appends rows, and restates or drops a day, changes the small table or edits a job. One of ten kinds of fault strikes before each night, and one in it.
No job may fail or hang, and each output must have DuckDB's rows and the reference's bytes. A second test runs a seed twice, and compares the times of all calls, frames and tasks.

| Option | Outcome |
|---|---|
| Put the real runner in the simulation above | It needs Spark and ZooKeeper, which the `shuffle` module must not know. A seed would take a minute in place of 15 ms, so the bugs that took thousands of seeds would stay hidden. |
| Draw faults from a seed, in real time (`RandomNightsTest`) | A failure cannot be repeated. It stays, for the races between real threads. |
| A second simulation, of few seeds | **Chosen.** |

ZooKeeper's notifications come in real time, so the simulation drops them all, and the driver lives by its polls. Files of the blob stores are never harmed here, and programs do not run.

**The same seed first gave other events.** Our guesses were the audit of outputs, which goes by the real clock, and sets that are ordered by identity. Both were wrong.
Scala's `asJava` gives a future whose `thenApply` is asynchronous, so each delivery of kept runs left the driver's loop for the JVM's common pool.

## Known limits

From reading; none is simulated.

- A daemon that answers pings while its disk hangs holds up a stage for two minutes, until
  `DiskWatchdog` ends it. A merely slow owner also sets the pace of its stage's last collection.
- If only two hosts exist and one is down, there is nowhere for a second copy, and the job fails.
- A survey's answer must fit a 16 MiB message. Beyond that the node's outputs are mapped again.
