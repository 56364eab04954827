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
| **Stages weighed by the bytes that their plans suggest; pace since the first job began** | none yet | +6% | -4% | +9% | -3% |
| The same, with `--no-share` | -53% | -31% | +4% | -13% | -5% |
| Again, once light jobs started first | none yet | +15% | -12% | -2% | -1% |
| The same, with `--no-share` | -49% | -32% | -18% | -11% | +1% |

Jobs differ too much in size to be counted. Without sharing the estimate errs the dangerous way, probably because a stage counts as
done when its tasks are, though its frames may still be queued for the link. Earlier nights of the same jobs would be a better guide, and
are not used yet.

## Spark's UI

Starting it in a driver took 0.8 s of processor time, 10 MB and 25 threads. That is little, but drivers start when jobs are already
waiting, and Spark's listener keeps what the UI shows even when it is off. So a driver starts it at the first request, with nothing
missing. It listens on loopback behind a key that never leaves the process, and its pages reach the dashboard as calls under the pool's
TLS. There is thus one address and one token, and no port of Spark's to open between machines.
