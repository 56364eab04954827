# What a small stage costs, and what slowness costs

## The problem

The night at 3M rows with `--coding 4 --no-share` has 55 coded stages of 3 MB each, on average. On a pod of 2,10,3 it sent 3.18x fewer
bytes than uncoded, against a bar of 3, and job 11 measured 1.49x its computed load, against P6's 1.5. Every coded stage paid about 245 KB
beyond its load, however small it was.

| MB, seed 1 | Before | After |
|---|---:|---:|
| Theory. 28 of it is later stages, which can't be coded | 196.1 | 197.7 |
| Skew and bundles' tags | 7.2 | 3.0 |
| Frames' headers, acks and repairs | 5.4 | 2.9 |
| Pulls' requests and headers | 1.7 | 1.7 |
| The driver's calls, and the maps' reports | 10.2 | 5.7 |
| **Measured** | **220.7** | **211.0** |
| Uncoded | 701.0 | 707.4 |
| Gain | 3.18 | 3.35 |
| The worst job of over 1 MB, over its computed load | 1.49 | 1.20 |

Seed 7, with a shared executor, also gave 3.35. `frame_header_bytes` is 2.2 MB, or 1.0%.

The report's shuffle and output copies came to 271.2 MB. The kernel's counters gave 270.2 for UDP and the daemons' port. They miss the maps'
reports, which travel with Spark's results (about 2.4 MB), and include the driver's pings. Spark's own traffic was another 100 MB.

## What was changed

The savings of a stage are by arithmetic; only their sum was measured.

**Owners confirm with one digest** (70 KB). The driver used to send each owner all 192 roots. A bundle's tag is now the root XORed with a hash
of its pieces, so an owner can work out the root that a bundle implies. The driver sends a digest of all the roots, and lists them only if
the owner's differ. A bundle is no longer for it, and the check is still of 128 bits.

**Short stretches share a frame** (55 KB). A node is in about 50 groups, and sent at least one datagram for each. The ends of stretches now
share frames, for up to the 8 receivers that the socket filter knows. Without multicast they don't, since each receiver's copy would carry
the others' spans. Waves gather for 50 ms, because one task's results make many groups ready at once.

**Sizes are packed** (20 KB), as bits above the smallest. Having only one replica send them would save as much again, but the driver would
need a way to ask for them when that replica is late. Not built.

**A small sort gets up to four ranges a core** (2.7 MB in job 24). Its padding fell from 5.3 MB to 1.1. Narrower ranges compress worse, and
its uncoded bytes rose by 6.4 MB: against the earlier uncoded figure the night's gain is 3.32.

## A host that is short of processors

600 daemons on 32 cores get a twentieth of a core each. We pinned a pod's daemons, all but the keepers, to one core with 20 busy loops, and ran
jobs 1 to 7. The gain fell to **2.01**, with no fault at all:

- Three nodes were set aside as slow. Their chunks then had three mappers, and their partitions, already multicast, were pulled again by others.
  Now, when more than a quarter of a pod lags together, that lag is allowed to all its nodes. That was already so in this run, and was not enough:
  so nodes that share an executor are also not compared with each other. Nothing is gained by moving a task within one process.
- Late acks had a tenth of the frames sent twice. A sender now asks with an empty frame first, and repairs what the answer says is missing, or
  all after 2 s. With simulated stalls of 200 ms, frames cost 1.011 times their payload instead of 1.066.
- An owner pulled what had not come within 200 ms. It now also waits until its own queue of frames has been handled. This was from reading; no
  run showed it.

With a shared executor the same test then gave **3.58**. With an executor for each node it was not repeated, and slow nodes would still be set aside.

The probe made `FrameProtocolTest` miss its 90% of the link, at 89.4%. Over 24 seeds the old code's worst was 93%, for the same reason: one sender
was left with a small window, which stayed small because it remembered losses from a queue that had long drained. Those losses no longer count
towards the rate that tells a shallow buffer, and the worst of the 24 is 96.5%.

With the keepers on that core too, and 50 loops, ZooKeeper's sessions expired and no job started.

## Known limits

- **A link that drops many packets.** At 28 Mbit/s, jobs 20 to 26 at r=4 sent 1.09x their computed load. At r=1 they sent 1.15x, and job 25
  1.55x, beyond P6: sixty TCP flows lost 13% of the packets, calls and Spark's fetches of code met their 4 s limits, and reducers that were moved
  pulled their partitions again. That would explain the 677 MB in [earlier-benchmarks.md](earlier-benchmarks.md), whose uncoded figure was the usual 575.
  It has since been [cured](congestion-control.md#too-many-tcp-flows) by fewer pulls at once on a slow link.
- A job that moves or starts afresh counts its uncoded bytes once. After a driver's crash, what that driver sent is not counted at all.
