# Sick nodes, and losing the driver

## The problem

The driver knew two kinds of node: those whose daemon answered a small ping, and the rest. An audit found what lies between. A node that dropped
packets over 1,200 bytes made a 16 s night take 652 s, a partition that had just healed 60 s, and a node at 2 Mbit/s 99 s. A driver that was cut off from
most workers, but not from ZooKeeper, failed every job. Losing the driver's node added 33 to 40 s, and the next driver often ran on a small node.

The aim is that a sick node costs no more than a dead one. So there is one remedy, which is to exclude the node: its calls and copies fail at once in the
driver, each ping tells the other nodes to abandon their pulls from it, and the code for a dead node does the rest. What differs is how each sickness is found.

## Finding a sick node

**Large packets.** One large message stalls a TCP connection, so the node fell silent. But the next small ping, on a new connection, readmitted it.
Now a node that is new or has failed must echo 9,500 bytes, which fills a jumbo frame. Padding every ping would cost a pod of 15 about 4.6 Mbit/s, by arithmetic.

**A slow network.** These options were weighed, and only the last was built.

| Option | |
|---|---|
| A deadline for each transfer | On a congested link a sound transfer can take minutes. |
| Compare the pings' round trips | A rate limiter that drops packets has no queue to show. |
| Measure every node all the time | It takes a few percent of the link, which is what the night waits for. |
| The driver measures | If its own node is the slow one, all nodes look alike. |
| **Measure between nodes, when a transfer is overdue and the link is idle** | `SlowNodeDetector`. A slow node costs time only when the others wait for it, and then tests are free. |

Each test compares the suspect with a healthy node at the same moment, so a congested link or a busy host excludes nobody. At most a quarter of the pod is
excluded as slow, and a slow node that has the last copy of an input is used all the same. The test for readmission is four times as large as the one for
exclusion, because a token bucket lets an idle node send a burst at full speed.

A driver's own node is not judged in that driver's first 30 s. On eight nodes and 10 Mbit/s a new driver had excluded its node as slow, and the night then sent 30 MB of output copies in place of 0.2.
We take the cause to be the code that it was sending to all executors, which no daemon counts. The rule is tested in the simulation, and that night was not measured again. A driver on a node that is really slow hands over up to 30 s later.

**A stuck executor.** After a partition TCP waits about as long again before it resends. Daemons reconnect, but Spark's executor cannot, so the node looked
well while its tasks never arrived. The driver now pings each executor on the connection that carries its tasks. After 4 s of silence the node's work goes
elsewhere, but its tasks are not killed: it may be collecting garbage. If it stays silent when its node is back from an outage, its daemon replaces it.
For any other cause, a node that has had tasks queued for 10 s and has run none gets no new work for a while.

**Some peers only.** A node used to count as cut off when most of seven witnesses were silent to it. Now a quarter of fifteen is enough, and at least two.

## A driver that cannot reach its pod

It gives up after 8 s, which is longer than a ZooKeeper session: by then nodes that have really died are no longer listed as live (`HandoverPolicy`).
Making its node rest for some minutes would not help if the next winner were on the same side of the partition. Instead each candidate checks, at each
vacancy, that it can reach half of the pod (`ConnectivityCheck`), and smaller nodes wait. The old delay by size applied only when a daemon started, which is why
later drivers landed anywhere. 350 ms for each size was too little: on a full link a mid node won while two large ones were up. It is now 2 s.

## Where the seconds of a lost driver go

We expected the start of the new driver and its cold executors to be most of it, and had planned a standby driver and executors that outlive their driver.
The timeline of `tools/sick-nodes` said otherwise. The link was idle for only about 10 s: 6 s for ZooKeeper's session, 2 s to start the driver, and 4 s for
executors and planning, less what the nodes still had to send. After that it was full to the end. **The rest was bytes:** 1,078 MB, against 758 MB when a worker
was killed and 608 MB without a fault. After a partial partition it was 1,391 MB. So neither plan was built. Reading the code gave three causes:

- A chunk that one node had mapped counted as mapped, and was then sent uncoded. The new driver now has the missing replicas made, unless the stage's maps were
  complete. The simulation's check of P5 forbade any second map of an input. It now allows just those replicas: on other nodes, and up to r in all.
- A driver that was cut off went on with the few nodes that it had, and their pulls outlived it. Now stages pause for up to 8 s when most nodes fall silent,
  and a node drops the pulls of a driver that has been replaced.
- The lost node's partitions went to other nodes, whose bundles then no longer matched those that they had received. A stage that was largely sent now keeps its owners.

A new driver also no longer waits for a node that ZooKeeper has lost or its predecessor found slow, nor up to 45 s for the last executors while jobs wait.

## Measured

`tools/sick-nodes WORK`: the 2,10,3 pod, 10M rows, r=4, a shared link of 100 Mbit/s, and a fault at 20 s that lasts, on an idle host of 32 cores. These are all
the runs of `3026a02` and of the old `e7ea69d`. Every night that completed had the right outputs. The aim was at most 25 s more than without a fault.

| Fault | Seconds | Added | Link MB | Old code |
|---|---:|---:|---:|---|
| None | 75.0; 69.9 | | 713; 606 | 74.6; 71.2 s, and 605 MB |
| A worker drops large packets | 81.2 | 9 | 830 | |
| A worker at 2 Mbit/s | 78.3 | 6 | 781 | |
| A partition has just healed | 79.3 | 7 | 722 | |
| The driver is cut off from ten workers | 98.4 | 26 | 818 | |
| The driver's node is cut off | 98.2 | 26 | 941 | |
| The driver's node is killed | 105.9; over 140 | 33; over 67 | 945; over 1,444 | 110.7 s, 38 added, and 1,095 MB |

"Added" is over 72.5 s, the mean of the two nights without a fault. **The sick workers meet the aim, and the loss of the driver does not.**
The night that was stopped at 140 s still filled the link, so it was sending too much rather than stuck. Its logs were not kept, nor were those of
the night that sent 713 MB without a fault. [The next section](#a-second-look) follows up on both.

Earlier builds, one run each. Before the three cures above: no fault 71.8 s, a worker killed 76.2, at 2 Mbit/s 79.9, large packets 85.8, the driver killed 103.8,
and the partial partition 125.5. With the first two cures: the driver cut off 96.2, and on a host that was short of processors, killed 107.4 and
the partial partition 102.2. The third cure shows in the simulation but not here: the cut-off sent 945 MB without it and 941 MB with it.

Of the audit's figures we reproduced the lost driver's, and in `SickNodeTest` the failed job and the driver on a small node. We did not time the old code
with a sick worker on this pod.

## A second look

We had two guesses for those two nights: that cold executors are set aside as slow, which shrinks the groups, and that a node whose multicast probe
fails on a full link sends by unicast for a minute. These are all the nights that we then ran, with the same command, in two series on two hosts of 32 cores.
All had the right outputs. A *fresh* pool has only its tables. A *used* one also has the outputs of an earlier night, as it does in every case of
`tools/sick-nodes` but the first, unless `WORK/pool` is deleted between cases.

| Series | Code | Pool | Fault | Seconds | Link MB |
|---|---|---|---|---:|---:|
| 1 | `155f8f3` | fresh | The driver's node is killed | 99.8 | 769 |
| 1 | `155f8f3` | used | The same | 97.9; 97.2 | 955; 937 |
| 1 | `155f8f3` with the change of `80fd646` | used | The same | 99.2; 99.5; 97.4 | 961; 970; 939 |
| 2 | `80fd646` | fresh | None | 72.8 | 606 |
| 2 | `80fd646` | fresh | The driver's node is killed | 96.9; 96.6 | 752; 752 |
| 2 | `80fd646` | used | The same | 105.9 | 953 |
| 2 | `e7ea69d` | fresh | None | 80.4 | 712 |
| 2 | `e7ea69d` | fresh | The driver's node is killed | 121.0 | 1,142 |

The first night of series 1, and much of series 2, had to wait for the host's processors, so bytes compare better than seconds.
Over the one night without a fault, **a killed driver added 24 s on a fresh pool and 33 s on a used one.** The used pools of series 1 were 24 to 27 s over it.
So the aim is met only narrowly and only on a fresh pool, and a pool in service is a used one.

- **Neither guess was borne out.** We found no log line about a node that was set aside, excluded as slow or sending by unicast. In the largest stages of the new code
  the frames were at most a few percent over the computed load. A lost probe could still do that harm, so `MulticastVerdict` now takes four failures in a row
  to give up multicast that has worked, and repeats a failed probe soon. That is a precaution, and it changed none of these figures.
- **The 713 MB are not new.** The old code sent 712 MB without a fault. Its shuffle was the usual one, but second copies of outputs took 304 MB instead of 195.
  Most likely some jobs went without twins, since that choice depends on measured task times and the measured link. We take the earlier night to be the same case.
- **The rest is not badly coded bytes, as we had thought.** On a fresh pool a lost driver sends 752 MB, about what a lost worker did. A used pool sends 200 MB more,
  while the night's own report is the same: 331 MB of shuffle and 249 MB of copies, against 337 and 247. The likely sender is the store, which after 10 s copies every
  output that the dead node left with one holder. A large node has 4/34 of two copies of 791 MB, which is 186 MB. This is arithmetic: we did not meter
  the repairs, and found no log line of a finished batch during the night. Making them wait for the night would leave confirmed outputs on one disk for longer,
  so we left them alone. It also means that the first table mixes fresh and used pools.
- **The night of 1,444 MB is still unexplained.** It did not recur in nine nights with a killed driver on the new code, so we cannot say that the changes above did not cause it.

## Known limits

- One pair of nodes that cannot reach each other excludes neither. Each stage in which one needs the other's rows waits 4 s, and then has them made elsewhere.
- A transfer that waits for a hung disk has no deadline but the daemon's own, of two minutes.
- A shared executor is not pinged, and its driver has no rival to hand over to.
- Loads and the store's repairs do not use the driver's verdicts.
