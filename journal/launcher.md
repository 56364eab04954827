# The launcher

All timings are from a 32-core host that other work kept at a load of 40 to 60.

## Starting a command

A night's outputs are fetched with 40 calls of `get`, and the start of `run` counts in the makespan. `--version` took
0.36 s, but a command that reaches ZooKeeper loads some 5,000 classes (picocli, Jackson, Curator, Netty, TLS).
`carpool tables`, four runs each:

| | Wall, s | User CPU, s |
|---|---|---|
| As it was | 1.65 to 1.82 | 2.8 to 3.0 |
| C1 only | 1.24 to 1.68 | 1.5 to 1.9 |
| Class archive (AppCDS) | 0.92 to 1.18 | 1.8 to 2.3 |
| Both | 0.91 to 1.06 | 1.1 to 1.3 |

Chosen at first: the archive alone, for fear that `get` would miss the intrinsics that only C2 has. It does not, and
commands now [have both](small-hosts.md). Recording the
archive takes about a second, once a build, and `up` does it. Entering a shaped link starts a second JVM, because a
process with threads cannot change its user namespace. Doing that in the shell would need a second parser of `--dir`.

## Rebuilding under a running pool

JVMs open jars lazily, and a daemon starts new executors for as long as it lives, so jars cannot be replaced in place.
Each build has a folder named by a digest of the sources' contents, and is deleted once no process names it. A digest of
modification times would rebuild after every copy or checkout. Maven works on a copy of the sources, because the system
tests call `./carpool` from within `mvn verify`. A build with Spark already downloaded took 35 s and 116 s of user CPU;
a later rebuild, with Maven on C1 only, 28 s and 46 s.

## Stopping

`down` sends SIGKILL to all groups at once. Everything confirmed is on disk already, SIGTERM does not reach a paused
process, and a driver that saw its nodes leave one by one could fail jobs that the next `up` should resume. The price is
that ZooKeeper still lists the killed nodes and their driver after a restart, so `up` also connects to each. A restart
of three nodes took 14 s, as did their first start.

## The demo

One run, 3 million rows on 2 small and 4 mid nodes at 20 Mbit/s, 232 s in all:

| | Uncoded | r=3 |
|---|---|---|
| Shuffled | 45.8 MB | 8.8 MB |
| On the link, by the kernel | 48.1 MB | 12.5 MB |
| Time | 29.2 s | 8.7 s |

The first run of its jobs took 16.8 s and the same run later 7.5 s, so the demo warms the JVMs before it compares.
