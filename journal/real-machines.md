# Real machines: what broke when the nodes stopped sharing a host

Six virtual machines of 2 cores ran one node each, and a seventh was the client. The network had an MTU of 1,500, no DNS
(names were in `/etc/hosts`) and **no multicast**, so this tried the unicast path only. The data was the night's, at
1 million rows, loaded at r=3. Times are single runs, on processors that differ and through tunnels that use their cores.

A *power loss* here kills every process on all six nodes and drops what was not synced. The client recorded each command,
its exit status and the SHA-256 of each output that it fetched, to compare with `carpool reference`. An *audit* fetched every
copy of every file from its holder alone, and counted the hosts that had it intact.

## What broke

**A power loss destroyed the catalog and the journal.** After the first night, all three keepers said "No snapshot found, but
there are log entries", and the pool stayed down for good. `snapshot.0` was empty, two minutes after it was written: ZooKeeper
syncs its log, but not the snapshots that it takes by itself, and cannot read a log without one. Killing processes never
shows this, since the page cache survives. Now snapshots are renamed into place and synced, and so are epochs and a log
that was cut short. `PowerLossTest` asks the flight recorder whether each of a keeper's files was synced. Only the snapshot
was seen to fail; the other two came from reading the code.

**Nothing found out that a real network has no multicast.** Only loopback was tested, so unless the operator wrote
`multicast = false`, `auto` would have paid for duplicate maps and sent frames to nobody. We saw this in the code, and did not
run it. A test at `init` would come before any node is up, and would miss a switch that later stops forwarding a group. So
each daemon and the driver probe once a minute, and a client when it starts: if other machines acknowledge a frame sent to their
addresses and not one sent to the group, there is no multicast. All seven processes found that within seconds, and
`auto` reported "this network has no multicast" for each stage that it could have coded. A probe costs such a client 1.5 s.

**Spark listened on random ports**, which no firewall rule could name. `ss` now shows only each node's own address and its
ports 7400 to 7408.

**`up` needed every machine**, even with `--force-quorum`, whose purpose is that one is gone. By the code it would have waited five
minutes and then stopped the nodes it had started. It now gives other machines 30 s, and names those that it goes on without.

## What was then tried

Partitions lasted 25 s and struck while one half of the night after another ran, at r=3, r=2 and `auto` in turn. Half a night
with no fault took 17 to 18 s. The other times are of the halves that met a fault. *Unheard* and *deaf* are the two one-way partitions.

| Fault | Seen |
|---|---|
| Power loss as six loads returned | All tables there; 249 of 249 copies intact |
| Power loss as a night of 40 jobs returned | 40 outputs equal to the reference; 1,209 of 1,209 copies intact |
| Power loss with 24 jobs complete and 16 not | The waiting client saw all 40 complete, in 65 s instead of 54 |
| A plain node: cut off; unheard; deaf | 34 s (the first after a restart); 18 s; 20 s. The last two began with the fault already in force |
| ZooKeeper's leader: cut off; unheard | 20 s; 31 s. Another keeper led within about 5 s |
| The driver's node: cut off; unheard; deaf | 41 s; 42 s; 44 s. Another node's driver carried on |
| Both on one node, deaf | 52 s |
| One clock stepped a day forward, another three hours back | No effect, also when the slow one led ZooKeeper and ran the driver |
| ZooKeeper's leader destroyed, with 7 jobs unfinished | 26 s. Outputs got new second copies |
| Then a power loss | No quorum, as designed. After `up --force-quorum` on the other two keepers, all 40 outputs were fetched |
| Then a new machine in its place | `up` took 6.6 s, and it had its 51 copies back |
| A build whose executors could not start (a bug of that hour, since fixed), and a power loss | 11 jobs failed after 137 s. On the next build the other 29 completed, through a 15 s partition of one node from the driver's and another |
| Those 11 run again, and a power loss as that returned | 40 outputs equal to the reference; 1,323 of 1,323 copies intact |

No other job failed, all 420 fetched outputs were byte-identical to the reference, and no audit found a file on fewer
than two hosts. Forced r=3 by unicast shuffled 69 MB against 92 MB uncoded; its computed load, which assumes
multicast, was 26 MB.

## Six hundred nodes on forty machines

[earlier-benchmarks.md](earlier-benchmarks.md#six-hundred-nodes-on-real-machines) has the figures. This network had no multicast either. Pods across
machines would have sent every frame by unicast, so each machine got one whole pod (`keep_hosts_together`, with 15 nodes on one address, their
ports 20 apart), and losing a machine loses a pod. A client recorded each change of the journal, with the hosts of every output's files.

**Two faults were found by reading, before any run.** The probe for multicast asked any machine of the pool, so a pod on one machine would have sent
by unicast to itself; a node now asks only its own pod. And every executor on the driver's *address* gave up heap for the driver.

**A load crossed between machines once for each copy.** Without multicast the holders pass a chunk on, and they chose sources at random. Now one holder on
each host comes first, and the others copy from it. At 60 nodes the pods' machines sent 7 MB instead of 331. At 600, 52 GB of copies
took 12 GB. `load` still prints the former as "on the link".

**Losing a keeper's machine restarted most of the pool's drivers.** It had 616 of the 644 connections. A client takes 4 of its session's 6 s to
notice a silent server, and then they all needed a TLS handshake at once. Some 520 daemons' sessions expired, the members fell to 326, and whichever
node of a pod was back first took its leader's empty seat. In all 29 more drivers were started, with their executors, and for a moment only 11 pods had one.
Every output was right, but the night took 81 s instead of 27.

| Option | |
|---|---|
| Longer sessions in a large pool | The last node was back some 9 s after the silence was noticed, so they would need 27 s, and every lost node would be noticed that late. |
| A rival first calls the old leader | One that answers may still be cut off from ZooKeeper, so this needs a time limit as well. |
| **Rivals leave an expired seat empty for 20 ms for each node of the other pods** | Chosen: 11.7 s at 600 nodes, and nothing in a pool of one pod. A pod whose leader really died waits that much longer. |

In the next two losses no driver restarted. **That is weak evidence for the grace.** In one, ZooKeeper's leader was lost: 359 daemons gave up their sessions, but the
election let them replace most before they were missed. In the other only 7 expired, perhaps because the keeper that took them was no longer cold.
`CandidacyTest` shows the grace itself.

In the last of those, all 502 clients moved to the same keeper, since all tried the keepers in the same cycle. Half now go round the other way: at 150 nodes, the
two that were left gained 31 and 19.

One machine was also replaced by an empty one. Its 15 nodes fetched their 1.2 GB and took jobs 25 s after `up`. And at 150 nodes a night with `auto`
and sharing took 30.2 s, and sent 198 MB for 561 MB uncoded.

## Still open

- When 600 nodes start together, nearly all their sessions land on one keeper: 616 and 565, in two starts. We suspect that they queue at the slowest while the
  others refuse them quickly. Nothing moves them later.
- A link that forty machines share has not been tried. [One pod across 214 machines](fleet.md) since has.
- The driver ran on a large node in only 14 of 40 pods, probably because a node's wait for better candidates counts from its own joining.
- Multicast between real machines is untried, and so is a probe that finds it working anywhere but on loopback.
- When no executor could start, `up` called the pool ready, and jobs failed after minutes. A driver now waits for its first executor (`PodStartup`).
  With an unknown JVM flag in `CARPOOL_EXECUTOR_OPTS`, the `up` of 0.5.0 was still "waiting for the drivers and their executors" when it was stopped after 80 s.
- Map outputs are not synced. After the power loss in mid-night none was reused.
- While a keeper or a holder is silent, a command can take 6 s longer (`get`: 7.5 s against 1.7 s). `get` now asks live holders
  first, but four timings showed no gain; we suspect the wait for the silent keeper.
- A job's reported time compares the client's clock with the driver's.
