# Congestion control for multicast frames

[A later page](fast-links.md) replaces this one's timers and thresholds with ones that follow the link.

## The problem

Fifteen senders share one link with each other and with TCP. A full queue drops frames silently, and a
frame that is dropped is missed by all of its receivers, who would each pull it uncoded. So the link must be kept
full with few losses, losses must be repaired by multicast, and no single receiver may set the pace.
Transmissions are often only 1 to 5 frames, each for other receivers.

## The choice

- **One acker for each frame** (`Ackers`), in runs of 128 KB. It acknowledges every 64 KB or 25 ms, and each ack repeats
  the last 63 frames. A silent acker is rested and then tried with one frame. A frame is sent at most 4 times.
  After a timeout the sender first asks what was lost: see [fixed-costs.md](fixed-costs.md).
- **One window for each sender** (`CongestionWindow`), across all its transmissions. Loss decides the direction and delay
  the pace: fast growth while the round trip is under 20 ms, where losses under 3% count as noise; behind a longer
  queue a loss cuts by 30%, and growth is a tenth of a frame a round for a second, then quadratic.
- **Receivers say when they are busy** (`SocketBacklog`, `Inbox`), unless they are so far behind that waiting would not help.
- **A socket filter** (`SocketFilter`) keeps other nodes' frames out of a node's buffer, and from waking it.

## How it was measured

`tools/link-bench` runs 15 cold JVMs under `tools/onelink` for 8 to 15 s, start-up included. Every transmission is 1 to 5 frames for
four random receivers. *Cost* is metered bytes over payload: with no repairs it is 1.011 at MTU 9000 and 1.061 at
1500. `SimulatedPod` runs the same `Endpoint` in simulated time. **The 32-core host was busy with other work
throughout (load average given), so real throughputs are noisy lower bounds. They have not been repeated on a quiet host.**

## What was tried

**Growth after a cut** (simulated, 100 Mbit/s, 15 senders). Quadratic at once: 3.2% repairs. After a calm second: 1.5%, at the
same goodput (98%). Halving the calm growth too: 1.9%, and goodput at 345 Mbit/s fell from 93% to 89%. Kept the calm second.

**Who acks.** Keeping the last acker while it is a receiver cost 1.0749 at MTU 1500; preferring whichever
receiver is furthest into a run, 1.0714 (simulated, the same 0.7% repairs). Kept the second.

**Wrong guess: a bounded queue behind the socket is flow control enough.** At 1000 Mbit/s the link dropped nothing, yet 1.5% of
deliveries were missed: `UdpRcvbufErrors` showed that receivers waiting for a processor overflowed the socket itself.

| 8 contended cores, load 86-104 | 1000 Mbit/s | 1000, MTU 1500 | unlimited |
|---|---|---|---|
| Read 1,024 datagrams a batch, not 64 | 599 Mbit/s, 1.2% missed | 250, 0.6% | 919, 1.0% |
| And say "busy" after 48 in one batch | 416, none | 107, none | 437, 0.002% |

That threshold was too timid for small packets, so it is now a quarter of the socket's buffer.

**Sleeping 2 ms between batches** (the design's other cure for wake-ups) made no clear difference once the filter was
there: 623 against 580 Mbit/s in one pair of runs, 585 against 790 in the next. Left out.

**Late acks.** When nodes wait for processors, timeouts fire for frames that arrived. Simulated goodput, with each node
running 10 ms and then stalled for a mean of 20 or 60 ms:

| | 100 Mbit/s, 20 ms | 100, 60 ms | 345, 60 ms | 100, 5% loss | repairs at 100, no stalls |
|---|---|---|---|---|---|
| Every timeout cuts | 95% | 61% | 47% | 66% | 1.7% |
| Undo the cut, and wait longer after any false alarm | 95% | 70% | 54% | 35% | 1.7% |
| And grow fast until the first loss, whatever the delay | 97% | 75% | 72% | 37% | 3.4% |
| **Undo; wait longer only if the ack was late, not lost** | 95% | 72% | 56% | 57% | 1.7% |

## Results

Real runs. Those marked * came before the undo of cuts; ** also before the faster start of small windows; *** before "busy" too.

| Link, MTU | Load | Mbit/s | Cost | Deliveries missed |
|---|---|---|---|---|
| 100, 9000 | 97 | 89 (full after the first seconds) | 1.037 | 0 of 94,548 |
| 100, 9000 | 52-96, 70 | 36, 77 | 1.042, 1.048 | 0 |
| 100, 9000, 1% loss *** | 71 | 97 | 1.027 | 0 of 78,512 |
| 100, 9000, 5% loss * | 104 | 56 | 1.109 | 0 of 69,796 |
| 100, 1500 | 122 | 45 | 1.082 | 0 of 175,940 |
| 345, 9000 | 75-91 | 334 | 1.021 | 0 of 312,688 |
| 345, 9000 | 52-96 | 63 | 1.036 | 0 of 69,640 |
| 1000, 9000 ** | 39 | 967 | 1.012 | 0 of 462,260 |
| 1000, 9000 | 74, 102 | 684, 146 | 1.011, 1.027 | 0 of 602,912; 103 of 114,192 |
| 1000, 1500 * | 41-69 | 790 (full after about 5 s) | 1.061 | 225 of 3,181,012 |
| unlimited, 9000 * | 114 | 249 | 1.030 | 357 of 196,520 |

Simulated, payload's share of the link and repairs, the last frame's timeout included: 98% and 1.7% at 100 Mbit/s, 96% and 1.2% at
345, 96% and 0.4% at 1000, 93% and 0.3% at 100 with MTU 1500. With 1% loss, 94% at 100 and at 1000. One sender alone, 95% and 92%.

TCP's share of the bytes, in trials made at various points of this tuning:

| Senders : TCP flows | BBR | Reno |
|---|---|---|
| 1 : 1 at 100 Mbit/s | 26% before the calm second; 83% at load 127 | 71% at load 71; 85% at load 122 |
| 15 : 1 at 100 | 7% before the calm second; 37% at load 127 | |
| 15 : 4 | 53% at 1000 | 38% at 100 |

Neither starves, but TCP gets more than an equal share when processors are short. CUBIC was not tried: the host's kernel does not
allow it to unprivileged sockets.

## The meter against the kernel's

| Traffic | `Meter` / kernel |
|---|---|
| Frames, with nothing dropped | 1.000 |
| Frames at 100 Mbit/s | up to 1.02: `Meter` counts what the full queue dropped, and the kernel does not |
| 1 MB answers at MTU 9000, 1500 | 0.997, 0.995 |
| 20 KB answers | 0.998 |
| 100-byte answers, one at a time | 0.997 (1.195 when half an ACK was charged for a lone segment) |
| A first call with its handshake | 3,104 against 3,131 bytes |

Pings, TCP's retransmissions and calls that get no answer are not metered.

## Too many TCP flows

At 28 Mbit/s and r=1, a job once sent [1.55x its computed load](fixed-costs.md#known-limits) with no fault at all. The link's queue holds about 50
packets, and fifteen nodes each pulled from four others, so it overflowed however TCP backed off. Live nodes then fell silent for 4 s, and
were treated as dead.

Longer timeouts would slow the recovery from every real fault, so that was not tried. Instead the driver, which knows the link's rate, allows
one flow for each 1.9 Mbit/s: what sixty flows have at 118 Mbit/s, where there was no trouble. It tells its nodes with each ping how many sources
they may pull from, and it starts output copies in turn. Small messages are also retransmitted without backing off (`TCP_THIN_LINEAR_TIMEOUTS`).
The two changes were not measured apart. Jobs 20 to 26 at 3M rows, r=1, 28 Mbit/s, side by side on a busy host:

| | Repair pulls | Maps run | Shuffled / computed | The worst job's | Seconds |
|---|---:|---:|---:|---:|---:|
| Before, twice | 651, 703 | 1,184, 1,208 | 1.05, 1.09 | 1.21, 1.24 | 147, 142 |
| After, twice | 0, 0 | 881, 881 | 1.02, 1.02 | 1.05, 1.05 | 142, 133 |

So the 1.55x itself did not come again, but its signs did, and are gone. The cost: with one source at a time, a silent one holds up a node's other pulls for 4 s. The simulation passed 3,000 seeds with that limit forced.

## Known limits

- Nodes that are starved of processor time for long stretches do not fill the link: their delays look like a queue.
- 5% random loss is treated as congestion, so a fast link falls to 80-95 Mbit/s (simulated).
- A round trip over 20 ms is taken for a queue. Across a wide-area link the window is safe but slow to grow.
- All of this was measured with `net.core.rmem_max` at 4 MB. Linux's usual 208 KB holds only some 25 full frames: raise it.
- At MTU 1500 with transmissions this tiny, acks are above the 1% aimed for when senders are slow (cost 1.08 against 1.06).
