# What one wide pod costs, outside its shuffle

## The problem

One pod of 600 nodes had never been started. Much of a pod's upkeep was written for 15 nodes, where it does not matter if every node talks
to every other, or if the driver looks at every node for every input. We wanted to know what breaks, and what a job pays on the link besides
its frames. On 150 nodes and 100M rows the target is 15 bytes a row, and frames take nearly 14 of them.

`tools/wide-pod` starts such a pod on one host, and gives each phase's bytes by who talked to whom, with CPU time, memory and connections.
**Every figure here is from one run, on a host of 32 cores whose load was between 100 and 300.** Bytes and memory should repeat. Times will not.

## What we found, and changed

**A mesh of connections, made on purpose.** A new driver had every node connect to every other, to save the first shuffle its handshakes. On 150
nodes, `up` then opened 22,500 connections and sent 244 MB between daemons. A pod of more than 48 nodes now does without. Three more things would have
made the same mesh, or a large part of it. The first was seen in a run, and the others were found by reading.

| | Was | Is |
|---|---|---|
| Screening for a slow node | One node tests all the others, and a different one each time. It could take 2% of the link's time. | Fixed teams of 16 are screened side by side, in 0.2% of the link's time. |
| A candidate for the driver's seat | Tests its reach to every node. 120 large nodes do that at once. | Tests 20 nodes, drawn at random. |
| A node that lacks a chunk | First asks the whole pod who is up. | Asks the chunk's holders, and the pod only if they fail. |

Screening only the nodes of overdue transfers was weighed and dropped: a slow node mostly delays others, who wait for its frames.

**Spark's cost for each task.** A task took about 10 KB to launch, nearly all of it Java's descriptions of classes. Tasks are now compressed
(`CompressedTask`), and a job's task binary travels with the first task that each executor gets (`InlineBinary`). Executors used to fetch the binary
as a broadcast: a question to the driver, and a new authenticated connection to the driver or to any other executor, which might be paused. Four small
jobs on five executors, one of which failed for want of its table in both runs, sent 1.51 MB of Spark's own traffic before and 0.96 after.

A result still takes about 7 KB, mostly Spark's accumulators. Compressing the whole connection would shrink those too, but it means a handler
between Spark's framing and its cipher. It was not built.

**One Spark job for each node.** Tasks whose rows had not yet arrived became a Spark job for each node. Spark offers every executor to every job
whenever one is submitted, and tells every executor when a job's binary can go: with 600 executors that is 360,000 messages for one stage. A stage's
tasks are now one job, in which a node's tasks wait until it is ready. This was found by reading Spark's sources, and was not measured.

**Large stages.** These too are from reading.

- Spark fails a job whose results add up to 1 GB, although we drop each one as it comes. That limit is off in a pod's driver.
- Spark's UI kept 100,000 tasks for each of 200 stages. It keeps 500.
- Larkspur's largest stage would have had about 300,000 tasks, and the scheduler looks at each four times a second. Beyond 20,000, tasks grow instead.
- The driver rebuilt the list of members for each question about a node, and looked through all nodes to tell whether two are on different hosts.

The driver now logs it when its loop does not answer for a second, with the place where the loop was.

**A shared executor** warmed up on rows for all 1,360 cores that it stands for, and now does so for at most 48. The driver of one pod gets a heap of 1.75 GiB, and not 3.

## Wrong guesses

- We expected memory to stop 600 daemons. An idle one takes 52 MB, counting its part of the shared pages, and one in the middle of a shuffle 70 to 100.
- We expected the task binary to carry the table's chunks. It does not: a task carries its own, at 34 bytes each.
- With the old exchange, the JIT's second tier was the busiest thread of a daemon, and we meant to turn it off on crowded hosts. With the new
  one it took 2 s of a daemon's 13, so we left it.

## Measured

Job 23 at r=4, with a shared executor, on a link of 200 Mbit/s. The meter does not count the packets that the link drops, and the other rows do.

| MB | 20,100,30 at 100M rows |
|---|--:|
| **The link's meter** | **1,400, or 14.0 bytes a row** |
| Frames and their acknowledgements | 1,437 |
| The driver and the daemons, mostly pings | 19.3 |
| Daemon to daemon, all of it screening | 7.6 |
| Spark's tasks | 4.5 |
| Spark's results, with the maps' reports | 8.3 |
| ZooKeeper | 7.2 |
| Nodes that mapped and reduced | 150 |
| Connections between daemons, at most | 282 |
| The driver's heap after a collection, at most | 63 |

That was before [codebooks](codebooks.md). [earlier-benchmarks.md](earlier-benchmarks.md#one-wide-pod) has the later runs, and those of 600 nodes.

**Six hundred nodes, at last.** Of three runs of job 23 on one pool, the first lost ZooKeeper. The host's load was several hundred, which we take to be the cause: a keeper gets no more of the processors than any other daemon. The sessions, of 6 s,
expired, and 600 clients then kept the keepers busy with TLS handshakes that they gave up after 2 s. That lasted 70 s, so the driver ended. The next one reused every map and wrote the right output. Nothing was changed, since
[real machines](real-machines.md) have moved over 500 connections from a lost keeper without such a storm. A daemon took 2.4 to 2.6 s of processor time for a run in which it received 3 to 6 MB, and a third of its time went to the JIT.

**Appends are dear for ZooKeeper.** 28 appends on 150 nodes sent 552 MB between ZooKeeper and its clients, beside 2,130 MB of frames, and 8 replacements 249 MB more. One load of the same rows sent 23. Probably every node reads the table's record again after each change. That was not looked into.

**A stage of 45,000 inputs.** 30M rows are too few to fill the batches of 600 nodes. So we changed `Chunking` for one run, to cut them into 45,000 chunks on a pod of 2,4,2,
and ran job 23 at r=4. Each of the 179,836 maps cost 34 bytes to launch and 62 to report. The driver had at most 143 MB after a collection, and its loop never
stalled for a second. That stage had 8 shares, and one of 600 nodes has 300, so its reports are larger.

## What is left

- Pings are the largest part of a job's other traffic: each node is pinged twice a second while a job runs. Fewer would be slower to notice a paused node.
- An idle daemon takes 0.7% of a core, so 600 take more than four cores.
- Spark still tells every executor when a job's binary can go, and broadcasts of rows still reach executors through Spark's own means.
- None of these measurements had more than five real executors. What is said of 600 is reasoned. [A later run](fleet.md) had 600.
