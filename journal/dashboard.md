# The dashboard

It must outlive any node, add nothing to an ordinary daemon, and cost the link nothing while nobody looks. All runs below shared their
host with other work, so trust the bytes more than the seconds.

## Where it runs

In the three keepers' daemons. Each is a stateless client of the pool, so there is no election and nothing to hand over. A driver was
set aside because it moves, and is missing exactly when someone wants to know why; a process of its own, because on real machines it
would need supervising. A keeper's daemon had loaded 74 of Netty's HTTP classes, and an ordinary one none.

A pool under `--link` is in a network namespace that no browser can reach. Unix sockets cross namespaces, so each site also listens on
one, and `up` leaves a relay (68 MB) on the host's network. That is why the server is Netty's: the JDK's cannot listen on a Unix socket.

The metrics are a snapshot printed as text, not counters that live in a process, so a metrics library would have had nothing to do.
`promtool check metrics` passes. A real Prometheus scraped three sites over HTTPS and ran all 13 of the Grafana dashboard's queries.
Grafana itself has not been tried.

## Pull, and keep the history where it happens

Nodes that reported every second would cost the link, or ZooKeeper, all night for a page that is seldom open. Each daemon instead samples
its own three counters and keeps at most 2,048 samples. A look asks every node for its vitals and for the samples that are new.

| Pool | Link bytes for a look | The idle pool's own, in 20 s |
|---|---|---|
| 12 nodes, 2 pods | 15 kB | 0.30 MB |
| 60 nodes, 4 pods | 22 kB, and 6 kB in a second try | 0.98 and 1.15 MB |

These are differences over ten looks, and the idle traffic varies by about as much. At 60 nodes the first look took 0.7 s and the others
0.04 to 0.14 s. A site rests 10 ms a node between looks. 600 nodes have been tried only as a made-up snapshot, in the browser.

A wrong guess: that frames are the shuffle. The first chart showed 204 MB of frames and 4 MB of copies where `report` said 111 and 97,
because twins get their rows by frames too. The order to send now says which it is.

## The estimate

The 40 jobs of `night/` at 10M rows, in two pods of 1,4,1 on 60 Mbit/s at r=3. The error of the expected length of the night, one run each:

| Part of the night gone | 10% | 25% | 50% | 75% | 90% |
|---|---|---|---|---|---|
| Every job and stage counts the same; pace since submission | none yet | +141% | +32% | +42% | +17% |
| Stages weighed by the bytes that their plans suggest; pace since the first job began | none yet | +6% | -4% | +9% | -3% |
| The same, with `--no-share` | -53% | -31% | +4% | -13% | -5% |
| Again, once light jobs started first | none yet | +15% | -12% | -2% | -1% |
| The same, with `--no-share` | -49% | -32% | -18% | -11% | +1% |

Jobs differ too much in size to be counted. But weighed, the estimate erred the dangerous way, because a stage counted as done when its tasks
were, though its frames were still queued for the link.

So twelve nights were recorded, every stage's counts once a second, and replayed under each rule: one pod of 1,4,1 on 25, 60 and 400 Mbit/s;
`night/jobs` with `--no-share`, and `night/night.toml`; each twice. They took 51 to 178 s. The median error, and its range, where there was an estimate yet:

| A stage counts by | 10% | 25% | 50% | 75% | 90% |
|---|---|---|---|---|---|
| Its tasks, as above | -42% (-58 to -30) | -27% (-44 to +8) | -4% (-19 to +5) | -4% (-10 to +3) | -3% (-4 to 0) |
| No pace: the bytes left, over the link's rate | -42% (-90 to -21) | -16% (-34 to +1) | -8% (-28 to +9) | -7% (-17 to +2) | -3% (-5 to +1) |
| Its bytes that have crossed the link | +20% (-13 to +62) | +14% (-32 to +69) | +12% (-17 to +27) | +3% (-2 to +13) | +2% (-1 to +7) |
| Half tasks, half bytes | -16% (-41 to +40) | -14% (-36 to +19) | +2% (-18 to +15) | 0% (-5 to +8) | -1% (-2 to +3) |
| A quarter tasks, the rest bytes | 0% (-28 to +88) | -3% (-34 to +38) | +6% (-18 to +20) | +2% (-3 to +10) | +1% (-2 to +5) |
| That, but no sooner than the bytes left allow | 0% (-22 to +88) | -1% (-34 to +38) | +7% (-18 to +20) | +2% (-3 to +10) | +1% (-2 to +5) |
| **A quarter tasks, and a margin of up to a tenth: a first night** | +8% (-23 to +105) | +2% (-31 to +48) | +9% (-16 to +25) | +2% (-3 to +12) | +1% (-2 to +5) |
| **That, and the night before: the six second nights** | +10% (-9 to +34) | +3% (-28 to +15) | +8% (-17 to +20) | +2% (-4 to +7) | +1% (-2 to +2) |

A wrong guess: that the bytes left would be the best guide. The link was busy for only 41 to 91% of these nights, and the bytes of a stage that has
not begun are a guess. As a floor they changed little, so they are left out. The worst error of the last row is a night that took 67 s after one of 51,
on a shared host.

The constants were chosen on those recordings. `tools/estimate-check` then watched other nights live, on two pods of 1,4,1 at 60 Mbit/s, at a load average of 60 to 95:

| | 10% | 25% | 50% | 75% | 90% |
|---|---|---|---|---|---|
| `--no-share`, the first night of a cold pool | none yet | +136% | +12% | +2% | +3% |
| The same again | +20% | +26% | +8% | -3% | -4% |
| The night file with a program, a failure and two cancellations | none yet | +9% | +5% | +48% | +78% |
| The same again | +53% | +45% | +31% | +29% | +17% |
| **With the program rules below:** the night file, and a program that is new | +8% | +35% | +34% | +9% | +32% |
| The same again | +8% | +1% | +3% | +4% | +1% |

Nothing says what a program has left. At first a new one was expected to run as long again as it had, and a known one was judged by the slower of its
stages and the clock. Both erred far on the late side. Now it is half as long again, and the mean of the two.

Not tried: nights of hours, and pods with very unequal work, where the pool's one pace will be too hopeful.

## Which night

It used to be the last one submitted, so one query at two in the morning took the night off the page and out of the alerts. Now it is the running night that is due first.

## Spark's UI

Starting it in a driver took 0.8 s of processor time, 10 MB and 25 threads. That is little, but drivers start when jobs are already
waiting, and Spark's listener keeps what the UI shows even when it is off. So a driver starts it at the first request, with nothing
missing. It listens on loopback behind a key that never leaves the process, and its pages reach the dashboard as calls under the pool's
TLS. There is thus one address and one token, and no port of Spark's to open between machines.

## What a report counts

| | |
|---|---|
| Uncoded | What would have changed node without coding, in large blocks, which compress best. A sample of the rows tells their size |
| Computed | What the code should send, for the real, unequal sizes. `--json` adds *theory*, its load for equal ones |
| Shuffled | All that went on the link, with headers, acknowledgements, repairs, and a broadcast's copy for each executor. After a lost driver it includes what was sent before, unless the sender was lost too, and *Uncoded* then covers the same rows |
| Gain | Uncoded over shuffled. A little under 1 is usual for an uncoded stage, less on a wide pod, whose blocks are small, and anything is for one of a few kB |
| Repairs | What frames did not deliver, and had to be pulled |

An uncoded stage says why it is. `--json` also has `frame_header_bytes`, and `map_seconds` for each class of node.

The report gives the copies of outputs apart (`output_copy_bytes`), and the chunks that tasks fetched from other nodes (`fetched_chunk_bytes`). It leaves out these, none of which grows with a table's rows:

- tasks' code, launches and status messages, which take about 0.35 MB for a stage on 15 nodes. The code includes a sort's bounds, and any data that a program makes in its own process and does not broadcast;
- shipped files, heartbeats and ZooKeeper's traffic.

Loads, `get`, the repair of lost copies, and what a program reads or writes outside the pool are no part of a report. Nor are the chunks fetched by a task that was then killed or lost.

Where frames go by unicast, each receiver gets its own copy, and *Shuffled* includes them all. The report then adds a line that counts each
frame once, which is what a network with multicast would have carried. **That figure is counted, not metered.** In `--json` it is
`counted_shuffle_bytes`, and `counted_computed_shuffle_bytes` is the computed load by the same count. With multicast they equal
`shuffle_bytes` and `computed_shuffle_bytes`. `output_copy_bytes` always includes every copy. Small spans for one node share a datagram,
and each span then counts once, with its share of the datagram's cost.
