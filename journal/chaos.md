# Faults on a real pool

The simulation covers the exchange and the commit. It has no Spark, no ZooKeeper, no loader and no command line, and those had never
met a fault together. [docs/guarantees.md](../docs/guarantees.md) says what `carpool chaos` does; this is why, and what it found.

## Cutting a node off

On loopback, Spark's and ZooKeeper's client sockets are unbound and leave from 127.0.0.1. A rule on a node's address misses them, so a
"partitioned" leader keeps its seat. These options were argued, not measured.

| Option | Why not |
|---|---|
| Find each node's sockets in /proc, and match their ports | A new connection gets through until the next look |
| Match by cgroup or user | Needs root, and changes the host |
| Bind every socket | Spark has no setting for it |
| **A network namespace for each node, on a bridge** | Chosen. A rule on the port catches everything |

Only the last can keep a multicast from one receiver. It also runs the pool as real machines do, each node a failure domain.

## What it found

| Fault | What happened | Cause and cure |
|---|---|---|
| The leader's disk is full | A sort failed: "the disk of large1 is full: it needs 2,625 bytes" | The driver read range samples and broadcasts only through its own node. It now tries the others in turn (`Fetch`) |
| Any node's disk is full | Loads of under 1 MB failed: "the table does not fit" | The layout took in every live node. Those without room are now left out (`Placement`) |
| Every process is killed | `RestartTest`'s two blackouts took 108 and 130 s | By the code, a waiting `run` sat out ZooKeeper's minute before it saw that the pool was down. It now looks every second |

No run gave a wrong or lost output, or hung.

Wrong guess: the first version lifted every fault within 9 s, so a pool that merely waited would have passed. The second bug
struck once in 80 such faults, and twice in 11 that lasted. Hence `--lasting`.

Slow, but correct: when a chunk's last copy is gone, the job tries 16 times before it fails and names it. That test took 129 s.

## The runs

Nodes 1,4,1, on a 32-core machine whose load average was 45 to 135. The loader and the reference ran without the C2 compiler, to save
processor time; the nodes ran as they ship.

| Build | Seed | Faults | Of them lasting | Violations | |
|---|---|---|---|---|---|
| Before the cures | 1 | 5 | 0 | 0 | Ended by a mistake in the harness's nftables rule |
| Before the cures | 1 | 80 | 0 | 2 | Both full-disk bugs. Stopped by hand |
| With the first | 2 | 21 | 11 | 2 | The load bug, twice. Stopped by hand |
| With all | 5 | 19 | 11 | 0 | Stopped by hand |
| With all | 3 | 10 | 2 | 0 | `ChaosTest`, on nodes 4,1,0: 307 s |
| **52a90d3** | 11 | **99** | 6 | **0** | `--faults 110 --lasting 10 --rows 400000 --minutes 15` |
| **52a90d3** | 12 | **108** | 0 | **0** | `--faults 110 --lasting 0 --rows 400000 --minutes 14` |

The last two runs together: 207 faults and two blackouts, during 992 commands. 582 outputs were compared with the reference.

| | |
|---|---|
| By kind | kill 27, pause 28, slow 31, partition 20, one-way 19, loss 20, full disk 15, wiped disk 15, old disk 16, flipped bits 16 |
| By role | client 24, driver 10, executor 12, daemon 11, worker 38, leader 39, keeper 36, ZooKeeper's leader 37 |
| By phase (several at once) | load 20, map 94, shuffle 155, reduce 45, commit 35 |

## Later runs, after the tuning

Nodes 1,4,1 and 800,000 rows. Each ran once, with `--faults 300`, until its minutes were up.

| Build | Seed | Faults | Of them lasting | Commands | Violations | |
|---|---|---|---|---|---|---|
| ad14cb8 | 90211 | 198 | 7 | 643 | **3** | `--lasting 10 --minutes 22` |
| ad14cb8 | 90212 | 93 | 38 | 686 | 0 | `--lasting 100 --minutes 21` |
| d4a57ec | 90213 | 53 | 4 | 204 | 0 | `--minutes 5` |

Together: 344 faults and three blackouts, during 1,533 commands. No output was wrong or lost, and nothing hung. 866 outputs were
compared with the reference. Because the history counts rows from the journal, a separate script also read all 953 fetched outputs
with PyArrow, and found every value equal to what it computed from the ledger's seeds. No blackout was followed by a map. Without
faults, shuffles measured 1.02 to 1.07 times their computed load.

**The three violations are two commands that failed, and said so**; the `get` counts under both P2 and P4. It had no answer from
ZooKeeper for 60 s, and a `load` lost its lease. ZooKeeper's leader was unheard at the time, but the likely cause is that the host ran
short of memory and stalled every node at once. The harness itself took 62 s to lift that fault, which was planned for at most 9 s.
The other two pools stalled in the same minute, one before its first fault: its load took 83 s instead of 6. That is evidence, not
proof. In these runs ZooKeeper's leader was also cut off for 36 s and deaf for 17 s without harm, but otherwise unheard for only 7 s.

A `get` whose own machine is cut off says that no intact copy can be had and that it may be lost. It should suspect its own network.

## Cutting off ZooKeeper's leader for long

Does that fault alone explain the failures of seed 90211? Build 96af2db, nodes 1,4,1, 800,000 rows, load average 29 to 78, and no memory
stall. Each ran once. The first and last seeds were chosen to strike that role first.

| Seed | Faults | Of them lasting | Commands | Violations | |
|---|---|---|---|---|---|
| 91731 | 31 | 9 | 171 | 0 | `--only one_way,partition --lasting 100`. Stopped by hand to make room for 92004, so no blackout or last fetch |
| 91802 | 111 | 5 | 396 | **1** | `--faults 300 --minutes 9` |
| 92004 | 1 | 1 | 123 | 0 | `--only one_way --lasting 100 --faults 1` |

Together: 143 faults and two blackouts, during 690 commands. No output was wrong or lost, and nothing hung. 369 outputs equalled the
reference, and all 407 had the values computed from the ledger's seeds. Neither blackout was followed by a map. Without faults, shuffles
measured 1.02 to 1.07 times their computed load.

| ZooKeeper's leader was | Seed | For | Commands that began and succeeded meanwhile | Failed |
|---|---|---|---|---|
| Unheard | 92004 | 90 s | 83: 50 `get`, 22 `run`, 5 `load`, 6 `tables`. The longest took 12 s | None |
| Unheard | 91731 | 19 s | 6 | 1 `get` |
| Cut off | 91731 | 51 s | 9 | 2 `get` |
| Deaf | 91731 | 70 s | 19, but no `load` | 2 `load` |

A lasting fault is lifted once work has gone on, so the 90 s and the 70 s were reached with a second nftables rule, added by hand.
**The fault alone did not stop the pool.** That fits the stall as the cause in seed 90211, and still does not prove it.

Seed 91731 is the weaker evidence: 22 of its faults cut off the clients' own machine, which excuses a command. All seven of its failed
commands overlapped one, and said why they failed. One `get` said, wrongly, that the pool was not running. By the code, a load that has
lost its lease counts an unreachable holder as lost and seeks no other (`Uploader.reclaim`), so one absent node can then fail it.

**The violation is a `load` that failed and printed nothing, and its cause is unknown.** It ended 0.6 s after it had been slowed for
9 s, while a worker suffered flipped bits, a full disk and a partition. The table was unchanged, and the next load succeeded. A signal,
or an exit in a library while logging is off, would look like this. The history keeps no exit status, and `load` does not report its child's.

## What this does not show

- A phase is the pool's, not the victim's: some node was in it as the fault struck. Not every kind met every role in every phase.
- Only 6 of the 207 were lasting, and 49 of the later 344. Such faults mostly take 10 to 50 s each.
- A fault on a client excuses that client's command, so `load` and `get` are not required to ride out a partition of their own machine.
- P5 is checked once in a run, by the blackout, and not after each change of driver. The simulation checks that.
- The tables are a few MB, so no task spills and no transfer is long.

Since seed 91802, `load` and `reference` say so when Spark's process ends without a word, and give its status. Why that load's process
ended is still not known; [pods-store.md](pods-store.md) has a suspect, and the mending of `get` and `Uploader.reclaim`.

At `b193c75`, seed 259720984: 37 faults of all ten kinds and a blackout, 247 commands, no violation.

## Pods, night files, programs and a changing pool

`chaos` gained `--pods`, faults on a whole pod, and three clients. Each run below ran once, with `--faults 300` until its minutes were up,
at a load average of 20 to 95. `ChaosTest` keeps its old seed, faults and workload (`--no-night-files`).

| What the documents promise | How it is checked |
|---|---|
| A job whose pod has failed moves | While a pod is killed, paused or cut off, every SQL night on the main table must succeed. A lasting fault ends only when a new one has |
| A streaming job has P1 to P4 | Its reducer audits each parcel, and its output is compared with the reference |
| A job reads the output that it needs; a rerun is safe | The first job has two editions. The second's text is fixed, so a stale input changes its row count |
| Once `cancel` returns, the job cannot complete | Its state three seconds later. Then the night must resume |
| A restarted program appends once | The table's rows, after each run |
| A change loses nothing, and can be run again | The old node is switched off for good, and every listed copy is read after each grave fault |

| Build | Seed | Pool | Faults | Lasting | Commands | Violations | |
|---|---|---|---|---|---|---|---|
| 2232922 | 101212 | 1,4,1 | 104 | 5 | 367 | 0 | The old workload, 9 minutes |
| Unmerged | 118374 | 3 pods of 2,2,0 | 0 | | 10 | | Ended by a mistake in the harness's night file |
| Unmerged | 131407 | The same | 41 | 8 | 388 | **23** | With a program; `--on pod,leading_pod,leader,driver,worker --lasting 50` |
| fb019fd | 140188 | The same | 50 | 12 | 593 | **8** | Also `--changes`, executors, and `--only kill,pause,partition,wiped_disk` |
| 1e37711 | 134046 | 1,4,1 | 68 | 4 | 419 | **13** | With a program and `--changes`; every kind and role |

Fifteen of these faults took a whole pod, eight of them the leading one, for at most 31 s. No SQL night failed meanwhile. 13 `get`s did, and said
why: both copies were in that pod. That is within P2, but **a pod that is lost for good takes its outputs along**.

**The 23 violations were the tester's doing.** The Python installation was deleted during the run, and from then on the program failed and said so.

**The eight were real.** Outputs had the right number of rows, but seven parts where the reference had six. A job that is planned afresh counts its
pod's cores, and those were one more between an `add` and its `drain`, or during a `replace`. The reference was that of an earlier run.
By hand: one query gave three parts before an `add` and four after it, and each equalled its own reference. So P1 holds as it is defined, but the
guarantees' sentence that no output changes was false. The check stays as it is. A count that ignored the pod's size would
keep a grown pod from using its cores for ever. So each load now records that size, and jobs are partitioned by their tables' latest load.

**Twelve of the 13 look the same**: the two jobs that are planned afresh had the right row counts, and the logs show runs with one to four parts more.
The last is the harness's: an added node's backup is empty, so `old_disk` had nothing to put back and counts as a miss. That is not mended either.

**Found by reading, not by a run:** a program's changes to tables were not fenced. One that woke from a pause could take a new lease and append
what its successor had appended, unless it was killed first. Its catalog now checks the driver's epoch and the job's record (`Mandate`).

Not shown: a keeper that moves, crews, jars and Spark Connect under faults; the 90 s after which a pod without a driver loses its jobs.

### The check, repeated after the last fixes

Each ran once, two at a time, at a load average of 10 to 60. All but the last reached their `--minutes` (11 to 13) before their `--faults`.

| Build | Seed | Pool | Faults | Lasting | Commands | Violations | |
|---|---|---|---|---|---|---|---|
| 2ae1ed3 | 201940 | 1,4,1 | 102 | 11 | 716 | 0 | The default workload; every kind and role |
| 2ae1ed3 | 140188 | 3 pods of 2,2,0 | 41 | 18 | 966 | **22** | As above; 38 changes of nodes |
| ef61e35 | 140188 | The same | 25 | 9 | 802 | **1** | The same, after the fix below; 18 changes |
| ef61e35 | 330814 | The same | 70 | 4 | 581 | **1** | With a program; every kind and role |

**The 22 were the program's, and are mended.** The SQL job now wrote six parts all 60 times, but the program one or two more in 23 of 25 runs.
It is sized for all the pool's tables, and took the greatest size that any recorded: so a small load during a `replace`, even its own append,
changed its files. Now only the largest table counts, and all 19 of the program's fetched outputs equalled the reference.

**Since mended ([out-of-reach.md](out-of-reach.md)): a job whose shipped file is in a paused pod is slow to give up.** A streaming job moved out of that pod, where both copies of its
file were. Each task failed after 9 s and was tried again, so it spent 224 s in the next pod, and then began the same in the third. When
the pause was lifted after 300 s it had not failed, and then it finished correctly. A `replace` waited behind it; other jobs and loads went on.

**Mended there too: a program fails if its driver's disk is full as it starts.** Spark could not write to its scratch folder, and the script ended with
status 1. That counts as the script's own fault, so it was not run again elsewhere. It said why, and the next run succeeded.

The excuses are wider than the promises, so each excused failure was read. With a pod away, the checker would let a `load`, or SQL on a table
that another pod has, fail; and it lets a change fail without any fault. Neither happened: 33 `get`s found no copy, and two changes failed,
all while a pod was away. Those excuses should be narrowed. The checker also compares only the last edition of the appended table's job
with a reference (the others by their rows), judges P5 and P6 only for SQL, and watches a `cancel` only if it found its job unfinished.

### Were the older fault tests loosened?

Every edit since 8eb4d25 was read. `tools/planted-bugs` still catches all eleven.

| Test | Verdict |
|---|---|
| `StrangerTest` | **Looser**: any port could pass by answering 401. Now only one port of each keeper may. `WebServerTest` tries the dashboard's paths |
| `StoreTest` | As strict. Its network now picks a frame by its own index, so one that is sent again is lost again |
| `StoreFuzzTest` | As strict: the seeds follow the new protocol, with a right and a wrong digest, and the assertions are the same |
| `DurabilityTest` | As strict. A node that returns keeps its chunk, so the stand-in's copy and the old output must go instead |
| The simulation's `Promises` and `Driver` | Stricter: P6 covers twins too |
| `CollectorTest`, `RestartTest`, `RepairTest`, `UdpFramesTest`, `ExchangeFuzzTest` | New signatures, a moved helper, or more cases |

A second reader checked the result. `StrangerTest` allows exactly one such port on a keeper and none elsewhere, but its three nodes are all
keepers, so "none elsewhere" is not tried. `ChaosTest` deals the same faults from the same seed, to the same four clients, with no new excuse in reach.

## Every kind of job, and narrower excuses

Jars, RDDs, notebooks, a keeper that moves and crews had never met a fault, and two excuses were wider than the promises.

| Promise | SQL | Streaming | DataFrame, RDD and jar programs | Notebook |
|---|---|---|---|---|
| P1, the reference's bytes | Yes | Yes | Yes; the RDDs fold their records in order | Has no files |
| P2, two intact copies after each grave fault | Yes | Yes | Yes, and the appended table | |
| P3, every row once | The audit, and row counts | The same | The same; accumulators; one append a run | The audit, and its sums |
| P4, it completes, even while a fault lasts | Yes | Yes, and the job that needs it | Yes | A session is lost only with its node; a new one answers |
| P5, no map after a blackout | Yes | Held in its reducer | Held at its last line | |
| P6, without faults | Yes | Yes | Yes | |

A pod's absence now excuses only a `get`, or a job on freshly loaded rows, and only if the journal shows a file with every copy in that pod.
A change is excused only by a fault that overlapped it. The history names the excuse. An added node is backed up once it has its share, and
`old_disk` waits for that. `StrangerTest` has a fourth node, which is no keeper. `ChaosTest` has its old seed, faults and clients.

Each ran once, with `--faults 300 --jar`, until its minutes were up, at a load average of 35 to 120. All but 410002 had `--python`, and all but 410006 `--changes`.

| Seed | Pool | Minutes | Faults | Lasting | Commands | Keepers moved | Violations | |
|---|---|---|---|---|---|---|---|---|
| 410001 | 1,4,1 | 5 | 56 | 3 | 317 | 2 | **4** | P5 of all three programs; the ending server |
| 410002 | 3 pods of 2,2,0, one crew | 5 | 63 | 5 | 285 | 2 | **1** | P5 of the jar |
| 410003 | 3 pods of 2,2,0 | 9 | 30 | 3 | 768 | 1 | **8** | P5 of all three; five from PySpark's deadlock. `--on pod,leading_pod,leader,driver,keeper_leader --lasting 50` |
| 410004 | 1,4,1 | 8 | 83 | 6 | 399 | 5 | **3** | P5 of all three. No fault on clients |
| 410005 | 3 pods of 2,2,0 | 9 | 45 | 11 | 683 | 3 | **3** | P5 of all three. `--on pod,leading_pod,leader,driver --lasting 50` |
| 410006 | 1,4,1 | 3 | 45 | 4 | 317 | | **1** | The ending server. After the cures of P5. `--rows 400000 --on driver,executor,daemon,worker` |
| 410007 | 3 pods of 2,2,0 | 10 | 117 | 7 | 836 | 7 | **3** | At 5e505fb. Two from the dead tunnel, one from the host's stall |
| 410008 | 1,4,1 | | 5 | | | | 0 | Stopped by hand, for a newer build |
| 410009 | 1,4,1 | 7 | 75 | 5 | 389 | 2 | **1** | At 00c26ea. The leaked lease. Stopped by hand while that `replace` hung, so no blackout |

No output was wrong or lost, and every program counted and appended once.

**P5 did not hold for programs, and is mended.** Accumulators, the script's classes and `sc.textFile` were known gaps. But a stage with a plain
Python UDF was mapped again too, in three of four blackouts: Spark numbers its operators from a counter, and that number was in the stage's id.

**The check of P5 was itself too strict for programs.** A report counted the tasks that give an action its result as maps, so two `count()`s left
`maps_run` at 2 when every shuffle was reused (410004). They are reducers, and SQL's are not counted. The report no longer counts them, and the check has no exception.

**The ending server:** a `carpool connect` that starts just as the last one's server is ending finds that job unfinished, submits none, and fails with
"it lost touch". No fault is needed. It now starts another server, and 410009 did not meet it.

**PySpark's deadlock is not ours.** After a lost session the notebook hung for ten minutes, and a `replace` and a lasting fault waited for it.
The server had sent the whole result and was idle. The client's stacks showed the old session's `__del__`, run by the garbage collector in a new
thread, joining the pool of threads that was starting that very thread. The notebook now keeps its lost sessions. It must also `stop()` them,
or PySpark keeps a dead one as its default: in 410001 that failed a visit, which a fault on the clients happened to excuse.

**The dead tunnel:** the server's pod was cut off and its job moved, but a notebook waited for ever on its old connection, and a lasting fault
for the notebook. `carpool connect` has since learnt to hang up when the server moves.

**The host's stall:** in 410007 a `load` lost its lease, and said so, in a minute when no command ended for 55 s and the host was short of memory.
That is evidence, not proof.

**A lease could outlive its use, and is mended.** In 410009 a `replace` waited over eight minutes for "1 left", on an idle pool that still listed a lease.
`Lease.close` sent its delete once, and not at all while disconnected. If the session survived, so did the lease. This one was taken
a second before ZooKeeper's leader was cut off for 8 s. Its holder was not identified. `Lease.close` now retries, and a case in `CatalogTest` failed before.

**A disk that was full for seconds spoilt a running Connect server.** In 410007 it could not unpack zstd's native library, and failed
every later session with "Could not initialize class" until it ended. The library is now loaded at the start.
The checker missed it: both visits overlapped a fault on the clients,
which excuses a whole visit. So excused failures must still be read. Another was a `run` that printed a stack trace, when its job was
complete but its machine was cut off before it could fetch what the program printed. It now says that in a sentence.

### Were these tests loosened?

A second reader went through every edit since 4fbbbd4.

| Test | Verdict |
|---|---|
| `ChaosTest` | Unchanged: the same seed, faults, limits and clients. The blackout still kills every process |
| The excuses | Stricter: each is a part of an old one. A notebook's is new, as is the notebook |
| "A cancelled job stays so" | Stricter: `FAILED` passed for any cause, and `CANCELLED` does not |
| P5 without the stages called "count at" | **Looser**: it went by name, so it would have passed an action that mapped a table. The mistake was the report's, which is mended, and the check has no exception again |
| `old_disk` waits for a backup; no lasting fault while a keeper hands over | As strict: the first was a miss before, and keepers never moved |
| `ProgramsTest`, the killed driver | Stricter than at 4fbbbd4. Its third stage was exchanged for one with two copies, which is right, since the killed node may have had the only one. With the operators' numbers put back in the ids, the new stage fails it too (8 maps). But it lacks the old one's aggregates, where the two causes below showed |
| `StrangerTest`, `CheckerTest`, `SupervisorTest` | Stricter: more cases |
| The simulation, `CollectorTest`, `AttemptTest` | New signatures. The simulation does not try a needed output's choice of holders |

**P5 still failed for the stage with the UDF** (seed 866554, `--faults 0 --nodes 4,1,0 --rows 200000`: six maps). Three runs of that program packed it in three ways.
Spark orders the parameters of some generated methods by a hash that differs between processes, and Scala's class tags are one object or two as the
garbage collector pleases. Neither is in a stage's id now (`PackerTest`), and five runs gave one id.

### The last check

By someone who wrote neither the product nor the checker, and changed neither. Each ran once, two at a time, at a load average of about 30 to 70,
with `--python` and `--jar`. Those with faults had `--faults 300 --changes`, until their minutes were up. 96437c3 is the last change to the code.

| Build | Seed | Pool | Minutes | Faults | Lasting | Commands | Keepers moved | Violations | |
|---|---|---|---|---|---|---|---|---|---|
| ae4f4bd | 410007 | 3 pods of 2,2,0 | 7 | 51 | 7 | 561 | 5 | **1** | P5. `--on pod,leading_pod,leader,driver,keeper_leader --lasting 40` |
| ae4f4bd | 410009 | 1,4,1 | 7 | 71 | 4 | 449 | 3 | **1** | P5 |
| 96437c3 | 866554 | 4,1,0 | | 0 | | 68 | | 0 | `--faults 0 --rows 200000`: only the blackouts |
| 96437c3 | 410009 | 1,4,1 | | 0 | | 68 | | 0 | The same |
| **96437c3** | 520318 | 3 pods of 2,2,0 | 10 | **119** | 9 | 790 | 3 | **0** | Every kind and role; seven faults took a whole pod |
| **96437c3** | 520731 | 1,4,1 | 10 | **116** | 6 | 692 | 7 | **0** | Every kind and role |

**Both violations are the stage with the UDF**, mapped again (6 and 13 maps) by a build from before the cure above. With the cure, no job ran a map after
any of eight blackouts. In the last two runs, 718 outputs equalled their references, 181 answers of programs and notebooks were right, and nothing hung.
Shuffles of 1 MB and more measured 1.01 to 1.05 times their load. One whose computed load was nothing measured 2,210 bytes.

All 36 excused failures were read. In 18 the client was killed. Ten `get`s had both copies in an absent pod, and two were cut off themselves. Four `run`s were
cut off for 8 or 9 s, lost their lease, and said to run again. Two `replace`s gave up while a node or their own machine was out of reach, and succeeded when repeated.
None printed a stack trace.

| Earlier bug | What these runs show |
|---|---|
| The leaked lease | All 53 changes ended, the longest command after 96 s. The race is rare, so the unit test is the better evidence |
| The dead tunnel | Tried once. The server's pod was unheard for 63 s; the server moved, and the notebook went on 44 s later, while the fault lasted |
| zstd on a full disk | No log has the error. A server whose node's disk filled 7 s after its start gave two answers before that node was drained |

Draining the node of the Connect server ends its sessions, as losing it does. New ones answered.

**Not explained:** in 410007, as once in an earlier run, a new keeper logged ZooKeeper's "First digest mismatch" within seconds of its first start. Replaying
transactions over a snapshot that was taken during writes would look like this. In 410007 that keeper later led, and no follower reported a mismatch. That is evidence, not proof.
A [later mismatch](#wide-mirrored-pods) was real damage, so these may have been too.

## Sick networks, clocks, and drops during a night

| New fault | How | Evidence that it struck |
|---|---|---|
| `partial_partition` | nftables, between one port and some others. A worker or a driver's node loses most of its pod but keeps ZooKeeper; a ZooKeeper server loses some nodes entirely; a client loses one node | Packets dropped |
| `large_packet_loss` | nftables, by length | Packets dropped |
| `throttle` | A token bucket of 2 Mbit/s in each direction | The times that it held a packet back |
| `clock_jump` | libfaketime, with one offset file for each machine | A new process there reads the wrong time, and the victim's processes have the library and that file |

Linux's time namespaces shift only the monotonic clocks, and setting the host's clock would move every node together. libfaketime has two limits here.
Files keep the host's times, which is harsher than a real jump. And under version 0.9.10 Python's `time.sleep` fails, so Python keeps the host's clock.

**Wrong guess:** that a `drop` right after `run --detach` would fall within the night. The night took 1.3 s and the drop 2.7 s, so no check was made in
20 faults. The new rule that every promise must have a check is what showed it. One mapper now waits until the table has changed.
That rule also showed that P6 had no check in a run of 100,000 rows, whose shuffles are under 1 MB. One calm job now shuffles enough at any size.
Each output of the appended table now gets a reference of its own; before, only the last did.

### What they found

| | Cause and cure |
|---|---|
| 36 jumps of the driver's clock ended 15 healthy executors | Spark times heartbeats by the wall clock. It now gets a monotonic one (`MonotonicHeartbeats`), and the same seed ended none |
| A `load` died with "the pool has no node 10" | A node was added after the load began, and was chosen as a holder. `Uploader` had kept the old list of nodes |
| By reading: a loader whose clock is a month behind makes rows that `drop --before` takes for old | A load's time is now the later of the loader's clock and ZooKeeper's |

Two more came from tests and users' reports, and not from these runs.

**A mapper that failed once for each chunk failed its job.** A task has several chunks, and its failure counted against all of them, once for each replica.
So three tries could be used up before a chunk had run. After such a failure each chunk now runs alone, only those tries count, and replicas that run side by side are one try.
Naming the guilty chunk and bundling the rest again would repeat their work for every failure, which is quadratic.

**A pod of two nodes lost its table when one was down for an append.** With half its nodes it did not count as absent, and with one node it could not take two copies.
It now catches up like an absent pod. By hand, it had both copies within 5 s of `up`, because a pod that is whole again no longer waits for the five-minute pass.

### The runs

All had 200,000 rows and all fourteen kinds, and ran once, until their minutes were up, at a load average of 40 to 120.

| Build | Seed | Pool | Faults | Lasting | Commands | Violations | |
|---|---|---|---|---|---|---|---|
| 08126f9 | 31 | 3 pods of 2,1,0, shared executors | 79 | 0 | 468 | 0 | `--changes` |
| 51cbb9b | 41 | 1,4,1 | 37 | | | **1** | Stopped by hand: the notebook's `time.sleep` failed under libfaketime |
| 51cbb9b | 42 | 3 pods of 2,1,0 | 68 | 7 | 331 | **1** | `--changes`. The load onto a new node |
| With both cures | 41 | 1,4,1 | 71 | 5 | 417 | 0 | `--python --jar` |
| 2700129 | 42 | 3 pods of 2,1,0 | 49 | 5 | 269 | 0 | `--changes`. No fault on a whole pod came up |

### Did this work loosen any test?

Someone who wrote none of these changes read every edit to a fault test or a checker. Five had become looser, and are restored.

| Test | How it was looser | Now |
|---|---|---|
| `SnapshotsTest` | Its first version killed the driver, and then drained two dead workers under the new one, which found a bug. A later order of faults no longer reached the fix (`Supplies.anyHasMoved`) | It has both orders, each on its own pool |
| The excuse `HAD_WRITTEN` | Any fault excused a program's failure, even a slow worker | The pod's epoch must have changed during a fault that could cause that, or the program's own node must have been struck (`DriverFaults`) |
| `ProgramsTest` | The case in which a worker dies ran with `--restartable` | It runs in the default mode |
| `ChaosTest` | With four more kinds, the same seed dealt other faults | It replays the old ten. `ChaosWithProgramsTest` has all fourteen kinds, and checks programs in both modes |
| `Workload.auditFeed` | If `reference` failed with an excuse, the output was not fetched, so P2 and P3 went unchecked | It tries `reference` again, and then fetches |

The simulation's invariant for P5 now allows a new driver to add replicas: on other nodes, once on each, up to r in all, and before the roots are durable.
That was judged acceptable. All other changes were as strict as before.

`HAD_WRITTEN` was then still too wide, because it was kept by pod. A fault on an earlier driver's node counted, as did one in a pod that the job had left,
and one on any ZooKeeper server. Now `TryWatch` notes where each try runs, and only a fault on the last try's own node or driver counts, if it had not healed
when that try began. We kept one indirect case, and made it need evidence: a fault on a ZooKeeper server, after which that node had another session and its pod another driver.

## Wide mirrored pods

All runs had `--nodes 5,23,9 --mirrored --share-executors --faults 300`. Every class is odd, so there is a mixed pair and a spare. Each ran once, until its minutes were up, at a load average of 70 to 190.

| Build | Seed | Racks | Minutes | Faults | Commands | Outputs compared | Violations | |
|---|---|--:|--:|--:|--:|--:|--:|---|
| 4a56b01 | 2101 | 3 | 8 | 75 | 371 | 189 | **1** | The pool did not heal. Two faults took a rack, one with its disks |
| 4a56b01 | 2102 | | 7 | 64 | 268 | 139 | 0 | `--rows 400000 --on worker,daemon,pair,driver,executor,keeper`. No fault on a pair came up |
| **94f02c1** | 2103 | 3 | 5 | 35 | 328 | 163 | **0** | After the cure below. `--rows 400000 --on pair,rack,keeper_leader --only kill,pause,partition,wiped_disk,old_disk`: 12 faults on racks, and 8 on pairs |

**A ZooKeeper server had lost confirmed writes.** A minute after it came back with an old disk, a partition moved other clients to it. For five minutes they then saw a live node as absent.
It had caught up across [a gap in the leader's log](zookeeper.md#a-gap-in-the-leaders-log), which is mended. This has nothing to do with pairs or with the pod's width.

In 2103, three `get`s failed while a pair was away. Each named a file and the two nodes that had it.

**Not explained:** in 2103 a keeper logged one "First digest mismatch", 60 ms after it had been sent a snapshot, for a write that was made at about that moment. It led 20 s later, and neither follower
reported a mismatch, so the difference seems to have passed. That is evidence, not proof. A keeper does not act on this message.

## Keepers' disks, read-only disks and long loads

These kinds were added for 0.3.0. Since then a seed deals other faults than it did, unless `--only` names the kinds, so the runs above can be repeated only on their own builds.
Each of these ran once, on the default six nodes, at a load average of 80 to 200.

| Seed | Options | Faults | Commands | Outputs compared | Violations | |
|---|---|--:|--:|--:|--:|---|
| 60611 | `--python --minutes 20` | 66 | 856 | 436 | **2** | All 18 kinds struck. Both violations are one `get`: [a program's output had lost a copy before its commit](bugs/programs-output-is-committed-with-lost-copies.md) |
| 60612 | `--only read_only_disk,disks_lost_in_load,rotten_keeper,wiped_keeper` | 13 | 426 | 234 | 0 | |
| 60613 | `--only disks_lost_in_load --rows 200000 --no-night-files` | 2 | 278 | 154 | 0 | After that fix, and with the larger load below |

**The long load was at first too small.** A loader sends 24 MiB at a time, and nodes store nothing of it until all of it has been sent. So a table of 15 MB was stored only as its load ended,
and in the first two runs at most one disk was wiped in time. A repeated load also found its chunks still there, and sent nothing. Now each load has 35 MB of its own rows, and
its port slows down once the first 24 MB have left. In seed 60613 both disks were wiped during each load.

## Following a failure's advice

A program that is not restartable may now fail before its first write, so the checker had to accept more failures. It makes up for that: the pool must blame a fault and say how to go on,
and the client does what it says, until a run completes. The table must then have the rows exactly once. A slow load that loses its copies is likewise run again, though none failed in these runs.

| Build | Seed | Options | Faults | Commands | Violations | |
|---|---|---|--:|--:|--:|---|
| d465f757 | 60611 | `--python --minutes 20` | 80 | 875 | 0 | The run above, after its fix and before this check. All 18 kinds struck |
| 82639b37 | 70601 | `--python --minutes 8` | 44 | 455 | 0 | All 18 kinds struck. Two programs failed before any write, and were run again |
| 82639b37 | 70603 | `--python --only kill,partial_partition --on driver,worker,keeper` | 15 | 256 | 0 | Five nodes, and programs edited to sleep 20 s after their append. One failed there, and was undone and run again |

## What a run does, and what the checker excuses

`carpool chaos` makes a throw-away pool in which each node has its own network namespace on a bridge, and its own file system in memory. That takes
user namespaces, iproute2 and nftables, but no root. Clock jumps also need libfaketime; without it they are left out, and it says so.
After a night without faults, which gives the references and P6, seven clients
use the command line while faults strike: they load, append, run, cancel and get, SQL jobs and a night file in which one needs a
streaming job. One of them drops, cuts, appends to or reloads a table while a night reads it, and expects the rows that the night was submitted on. Another acts as a scheduler: it runs `load --sync`, and retries a job under its `--run-id`. Then every process is killed after the maps, for P5. P5 and P6 are judged for SQL, the streaming job and each program.

| Option | Adds |
|---|---|
| `--python` | A DataFrame program; an RDD program with `sc.textFile`, an accumulator and a cache; and a notebook, through Spark Connect |
| `--jar` | An RDD program in Java. Each program must count once, and the RDDs' results depend on their records' order |
| `--changes` | An operator who adds, drains and replaces nodes. Only brief faults strike while a keeper hands over |
| `--nights` | [Another workload](chaos-nights.md), in place of these clients, and the kind `failed_disk` |
| `--racks 3` | Racks, and faults that take out a whole one. Copies in one rack count as one |
| `--mirrored` | A main table on mirrored pairs, jobs at r=4, and faults that take out both nodes of a pair |
| `--share-executors` | One crew for all pods. Its driver and executor are struck, but it is never cut off |

| | |
|---|---|
| Kinds | `kill`, `pause`, `slow` (10x), `partition`, `one_way`, `loss` (5%), `partial_partition` (from some nodes only), `large_packet_loss` (over 1,200 bytes), `throttle` (2 Mbit/s), `clock_jump` (a minute to a month, either way, and back), `full_disk`, `wiped_disk`, `old_disk`, `flipped_bits` (in blobs, shuffle data and tasks' temporary files), `rotten_keeper` (a bit of a log or snapshot), `wiped_keeper` (under its running daemon), `read_only_disk` (files that are already open stay writable), `disks_lost_in_load` (a worker's and a keeper's, one after the other, during a slow load) |
| Roles | A client, driver, executor or daemon process; or a whole node: a worker, a pod's leader, a keeper, or ZooKeeper's leader. With three pods or more, a whole pod, or the one that leads the pool: killed, paused or cut off. The same for both nodes of a pair, and for a rack, whose disks may also be wiped |
| Phases | Load, map, shuffle, reduce and commit, told from the files that the nodes are writing. A fault waits 4 s for its own, then takes any |

Each program runs with and without `--restartable`, and every process is killed after its writes in both modes. Without the option it must
begin at most once and append at most once, and must have appended unless a fault ended it first. With it, it must complete and lose no append. In both, the pool's list of its appends must match the table, and a folder
that it saved must be whole and from one try.

Most faults last up to 9 s. A fifth of those that can (`--lasting`) stay until every command under way has ended and a new night is complete.
Those that take a node or the driver away come one at a time, each once the pool has healed. Milder ones (on
clients and executors, loss, slowness and clock jumps) overlap them. A fault counts only with evidence, such as the kernel's count of dropped packets.

`history.jsonl` has every command with what it printed, and every fault. The checker reads nothing else. It is stricter than P4: *any*
failure of a command is a violation, unless its own client was killed, paused or cut off, or lost its large packets. There are a few more excuses. While a whole pod is
away, a `get` may fail if every copy of a file is in that pod, and so may a job on rows that have reached no other pod yet. While both nodes of a pair are away, a command may fail if it names a file that only they hold. The loss of a rack excuses nothing. A change of nodes may fail if a fault
overlapped it, but must succeed when it is repeated. A program that is not restartable may fail only by a fault during its last try: the node of that try
was killed, paused, cut off, or could not write to its disk; or its driver was replaced during a fault on that driver or node; or that node lost both its session and its driver during a fault
on a ZooKeeper server. It must list every write that it had begun, and a plain rerun must then be
refused with the same list. The client then follows the error's advice: it drops any append and gives `--forget-writes`, or just runs the program again if no write was listed.
That must leave the rows in the table exactly once. Only the slow load of `disks_lost_in_load` may fail for lost copies, and only if as many disks were wiped during it as it has copies.
It must say that nothing was changed, and must succeed when it is run again. A notebook may lose its session with the server's driver, but a new session must answer.
No excuse covers a hang or a wrong answer. The jobs audit their input, whose rows
balance to zero, and their row counts are known without Spark. One job routes its rows at random. Fetched files are compared with the
reference by their digests; their rows and copies are counted from the journal. A run also fails if it fetched an output that has no reference, or never checked a promise that its options cover. `CheckerTest` in `cli` shows that each broken promise is found.
