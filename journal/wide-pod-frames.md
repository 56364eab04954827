# Frames on a wide pod: pacing, addresses, and multicast that stops

[The first congestion control](congestion-control.md) was made for 15 senders. A stage over [mirrored pairs](mirrored-pairs.md) has 150 or 600,
and each sends thousands of single frames, every one to another two pairs. Real runs below are single ones, on a 32-core host that was
overloaded by other work. Its load average is given, and their times are upper bounds.

## Hundreds of senders on one link

**The problem.** A sender's window never fell below two full frames, or 18 KB. The queue of a 200 Mbit/s link in `tools/onelink` holds 1.5 MB.
So 150 senders overfill it twice, and 600 seven times, however much they lose. `SimulatedPod` showed it. *Overhead* is acks, probes and repeats
as a share of all bytes sent, with those that the queue dropped. Each stage has 30 s of payload, and starts with a small frame to every pair.

| Payload's share of the link, overhead, deliveries missed | 60 nodes | 150 nodes | 600 nodes |
|---|---|---|---|
| Before | 98%, 4.6%, 12 | 98%, 11.4%, 1,738 | 99%, 31%, 182,272 |
| A pause between bursts, lengthened by loss | 98%, 2.9%, 8 | 84%, 5.0%, 92 | 69%, 20%, 39,158 |
| And acks carry the acker's pause | 98%, 2.9%, 4 | 98%, 5.5%, 4 | 87%, 17%, 6,828 |
| **And pauses vary at random, and begin at the first loss** | 98%, 1.8%, 0 | 97%, 2.2%, 0 | 89%, 10%, 0 |

- **Bursts, not spacing** (`BurstPause`). A sender of 600 sends 14 frames a second. Evenly spaced, each would need its own ack, which is 2.9% of a 3 KB frame.
- **Wrong guess: loss alone is fair enough.** After 15 s the pauses of 600 senders ranged from 0 to 2 s. The lucky ones finished early, and the
  link idled while the others crept on. Now a sender moves halfway to its acker's pause, and nine in ten agree within a few percent.
- With equal pauses, the bursts came in waves and the queue swung between empty and full. Random pauses ended that.
- Delay alone was not tried as the signal. On a busy host a wait for a processor looks like a queue, and would lengthen the pause without end. A short round
  trip proves a short queue, so delay is only used to speed up.
- Most of what remains is paid once: the first two seconds, in which the senders find their pace, and an ack for each list of sizes. On 600 nodes
  that is about 70 MB, most of it dropped before the link. It is a tenth of this short stage, and 0.2% of one over three billion rows.
- Nodes that run for 10 ms and then stall for 20 change these figures little. With stalls of 60 ms, 150 nodes fill 87% of the link, against 92% before.
- A sender with fewer than 32 receivers never pauses, so small pods behave as they did.

With real sockets, `tools/pod-bench 20,100,30 200` sent a stage of 1.31 GB in 308,910 frames at a load of 340, and missed none of 1,213,440 deliveries. The kernel counted
1.029 times the payload. Headers are 1.8% of that, so acks and repeats were 1.1%. The senders' own meters, which include what the queue dropped, gave 1.044.
The cold JVMs reached only 136 Mbit/s.

A tick used to visit every node that the sender had ever had a frame for. It now visits those that owe an ack.

## Addresses

With one address for a pod, every network card takes in the whole link. So the pairs are dealt to blocks, largest first, and every two blocks have an address
(`MulticastAddresses`, `Groups`). Blocks of consecutive pairs would be simpler, but three large pairs in one block receive 14% of the bytes.

| | Blocks | Addresses | Sockets on a node | The most that a card hears: frames, bytes |
|---|--:|--:|--:|---|
| 150 nodes, measured by `tools/pod-bench 20,100,30 bridge` | 25 | 327 | 28 | 8.4%, 9.3% |
| 600 nodes, computed by `MulticastAddressesTest` | 80 | 3,242 | 83 | under 3%, under 3% |

The bridge had IGMP snooping and a querier, each node had a namespace, and nft counted the frames on each card. The traffic was the pattern of a mirrored stage, not a job.
The design's 90 blocks would need 4,097 addresses with the pod's and the pool's, which is one too many.

- **A socket for each address.** Linux lets one socket join only 20. Such sockets must also be bound to the wildcard address, and the kernel offers each datagram to
  all of those on a port. That would be 2,400 for 600 daemons on one host, where a socket for each address makes it 16. This was reasoned from the kernel's behaviour, and not measured.
- **Many sockets reorder frames**, and an ack's gap meant a loss. An acker now waits a whole tick for a gap to close (`AckLog`).
- **Small spans share a frame only within two blocks.** So a node sends its groups in the order of the blocks, and partners take turns by block (`BlockOrder`).
- **A change of the pool** can move nodes to other blocks, and they do not learn of it together. For 15 s a sender uses the pod's address wherever old and new differ, and a
  receiver stays on its old addresses for two minutes (`ChangingGroups`). Replacing a node with a like one moves nobody.

## Multicast that stops

Each frame used to be tried four times, at the least window and a timeout for each try, before its receivers fetched it. The check that turns multicast off runs once a minute, and
did not apply to frames that were already queued.

Loss cannot be the sign, since at the start of a wide stage a full queue loses more than half of the frames, and unicast would make that four times worse. So a sender whose frames
time out sends two empty datagrams, one by multicast and one by unicast, which a full queue treats alike (`MulticastReach`). If only the second arrives, three times in a row, it sends
each receiver its own copy until that receiver confirms a multicast again. Giving the frames up would cost the same bytes, but as fetches over a full mesh of TCP connections.

These are single runs of job 23 at r=4, in which a firewall drops every multicast from some point on (`tools/wide-faults WORK multicast-send@0.05`). All outputs were right, and nothing was pulled.

| Nodes, rows, link | Stopped after | Seconds | Without the fault | Ratio | MB, and without the fault | |
|---|--:|--:|--:|--:|---|---|
| 150, 100M, 200 Mbit/s | 5% | 248.4 | 78.0 | **3.2** | 5,191; 997 on the link | An idle host |
| 15, 10M, 50 Mbit/s | 50% | 78.1 | 25.9 | 3.0 | 114; 56 shuffled | The load rose from 100 to 130, and the maps alone took some 20 s longer |
| The same | 5% | 125.6 | 25.9 | 4.8 | 169; 56 shuffled | At a load of up to 550, so only the bytes count |

On 150 nodes the link stayed full: it lost less than half a second when multicast stopped. But the frames took 5.3 times their bytes, where four receivers explain 4.
Small spans for different pairs share a frame, and each of up to eight receivers was then sent all of it. Spans now share a frame only if they have the same receivers, for as long as multicast is suspected.
That has not been measured.

No other way of sending the rest would do better for a job with a large output. These are bytes a row for job 23, by arithmetic from 19.3 for a row's map output, 9.8 with multicast and 27 for the output:

| For the rest of the stage | Shuffle | The output's second copy | Together |
|---|--:|--:|--:|
| **A copy of each coded frame for each of four receivers** | 39 | | **39** |
| Uncoded, to both partners | 39 | | 39 |
| Coded or not, to one partner | 19 | 27 | 46 |

So a mirrored stage takes four times its bytes from then on, and a stage of the grid three times, as it did on 15 nodes. A job that does nothing but wait for the link, and loses multicast in the first third of a mirrored
shuffle, therefore takes more than three times as long. Sending to one partner would halve that where the output is small. It was not built.

## Processor time

The aim is one core for 1 Gbit/s. These are CPU seconds of a warm JVM, at loads of 90 to 180.

| | MTU 9000 | MTU 1500 |
|---|--:|--:|
| Sending 1 Gbit and receiving 1 Gbit, the transport's threads alone, before | 0.46 | 1.85 |
| The same, waking other threads once for a batch, and reading with `recvmmsg` | 0.50 | 1.3 |
| The whole path, with files, verification and garbage collection: decoding 1 Gbit and sending half as much | 0.66 | 1.6 |

`CPU=1 tools/link-bench 0` gives the second row, and `tools/shuffle-bench` the third. At MTU 9000 the change is lost in the noise, and the aim is met for that mix. A node of a mirrored stage decodes four times what it sends.
At MTU 1500 more than half of the time was the kernel's. `perf` put about 23% of the shuffle's time in sending datagrams, 7% in receiving them, and 28% in small reads and writes of files.

So a run of equal datagrams now leaves as one buffer, by UDP segmentation offload (`DatagramWriter`). In alternating runs at a load of about 110, that took the whole path from 1.72 to 1.50.
The small reads and writes go where a round is sent in passes from memory, as a large one is on a node of 15 GiB or more. These are the last four rounds of one run each, on an otherwise idle host:

| CPU seconds to decode 1 Gbit and send half as much | MTU 9000 | MTU 1500 |
|---|--:|--:|
| On files | 0.62 to 0.69 | 1.36 to 1.54 |
| In memory (`BUFFERED=1`) | | 0.93 to 1.00 |

**At MTU 1500 the aim is just met in memory, and missed on files.** The three daemons then reached 0.84 to 0.94 Gbit/s each, and 1.6 to 1.85 at MTU 9000. On a busy host the run in memory took 1.2.

Receive offload was not tried. It joins datagrams that have the same addresses, whoever their receivers are, and `SocketFilter` would then keep or drop them all by the first one's header.

## Connections

A daemon keeps at most 48 idle connections. Once it has had more, it closes each after 20 idle seconds (`Connections`). Closing them in every pod would make each small stage of a small pod pay for new handshakes.
Connections with calls outstanding are not counted: the callers bound those.

## What the network sees

- **Multicast** is what makes coding pay. Every minute each node tries whether its multicasts reach its pod's other machines.
  Where they don't, frames go by unicast, `auto` runs every stage at r=1, and `status`, `up` and `report --stages` say
  so. A forced `--coding 2` or more still gives the right output, at more work for little or no saving.
  A pod that lies on one machine (`keep_hosts_together`) can always multicast. A full link can lose a probe, so a failed one
  is soon repeated, and a node whose multicasts have worked gives them up only after four failures in a row.
  If multicast stops in the middle of a stage, senders notice within about a second. They send the rest of their frames by unicast to the
  nodes that it no longer reaches, say so in the daemon's log, and go back to multicast as soon as it works again.
- **IGMP snooping** keeps a wide pod's frames away from the network cards that do not need them. A pod of 64 nodes or more is cut into blocks of
  three or four pairs, with a multicast group for every two blocks. On 150 nodes that is 325 groups, and a card hears under a tenth of the
  frames. From 480 nodes on it is 3,240 groups, each node joins 82, and at 600 a card hears under 3%. The switches need room for that many groups, and a querier.
  The nodes need no setting for it. `benchmarks/bin/pod-bench 20,100,30 bridge` shows it on a Linux bridge.
- **Connections.** A daemon keeps at most 48 idle TCP connections to other nodes. Once it has had more, it closes each after 20 idle seconds.
  The driver and the dashboard keep one to every node.
- **MTU.** Frames are as large as the sender's interface allows, up to 9,000 bytes. Give all machines the same MTU.
