# On a slow link, a wide pod repeated frames beyond its load

**Found by** the testing of the exchange on mirrored pairs.

**How it showed.** Forty nodes shuffled 3.5 MB by multicast, with no fault. When the link fell from 1,000 to 10 Mbit/s, as when others take it, the job sent up to twice its load.
The simulated pod showed that it was wider than that: 16 nodes at 5 Mbit/s broke P6, and so did 150 at 100.

**Cause.** There were three.

- Every sender started with four frames, whatever the pod's width. Forty such windows are 1.4 MB, and the link's queue holds 0.3.
- The pause between bursts had a fixed bound of 4 ms for each peer. That suits a queue which drains in 60 ms, and this one took 450.
- Pods of under 33 nodes never paused.

**Fix.** `QueueShare` starts an idle sender with its share of the queue, and doubles that in each round of under 60 ms. Others may keep the queue long for good, so it also allows an eighth of what has arrived.
After a loss, the pause grows with the round trip and the number of senders, by up to two seconds. Pods of 15 nodes or more pause on a slow link.

This is what the simulated pod sent, over its payload, for 90 kB a node just after a round at 1,000 Mbit/s:

| Nodes | 5 Mbit/s | 10 | 30 | 100 |
|---|---|---|---|---|
| 16 | 1.68 → 1.11 | 1.52 → 1.02 | 1.16 → 1.02 | 1.01 → 1.02 |
| 40 | 2.47 → 1.29 | 1.96 → 1.12 | 1.50 → 1.02 | 1.18 → 1.02 |
| 60 | 3.15 → 1.19 | 2.32 → 1.07 | 1.66 → 1.06 | 1.27 → 1.08 |
| 150 | not run | 3.39 → 1.09 | 2.48 → 1.05 | 1.73 → 1.19 |

On the 40 real daemons that first showed it, the worst of three runs at 10, 5 and 5 Mbit/s sent 3.83 MB for a load of 3.50.

**What failed.** The longer pause without the smaller start left 2.06 for 40 nodes at 5 Mbit/s. Pausing by the longest recent round trip, and not the last, saved no bytes and took up to twice as long.
A first version let the previous stage's unfinished round count as proof that the link was fast, which left 150 nodes at 1.6.
The first version that was merged never told `QueueShare` what had arrived, as a tester saw in the code. Behind a standing queue of 80 ms, a simulated round then took 27 s, and now takes under 10.

**What is left.** Every sender must risk one frame. With only 40 kB a node, 40 simulated nodes at 5 Mbit/s sent 1.58 times their payload, against 2.85 before. That belongs to [the floor of small shuffles](small-shuffles-exceed-their-load.md).
A sender that had not been idle for a second still risked its last window, until [a later change](../fast-links.md#p6-on-a-link-that-has-just-slowed).

**Cost.** A sender that has been idle for a second needs one or two more round trips to reach its old first window. A short round that loses a frame at its start can end about a second later:
in the simulation, 60 nodes at 100 Mbit/s took 1.6 s where they took 0.5. With 400 kB a node, no simulated case took over 5% longer.

**Test.** `FrameProtocolTest.aShortRoundOnALinkThatHasBecomeSlowRepeatsFewFrames`. All seven of its cases fail without the fix. `sendersOutgrowTheirShareOfAQueueThatOthersKeepLong` shows the standing queue.
`tools/slow-link-check` has the 40 real daemons. The first version of the fix [took a stalled acker for a slow link](stalled-acker-is-taken-for-a-slow-link.md).
