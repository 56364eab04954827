# The states of a node, and keeping its queue short

## The problem

Under load the pool took its own traffic for failures. A node's rows filled its port's queue, its ping waited behind them, and after 2.5 s the driver gave it up. Its tasks then moved without any limit on bytes, and their rows delayed more pings.
[Five nodes show it](bugs/full-ports-make-sound-nodes-look-dead.md), each with a port of 5 Mbit/s and Linux's usual queue of 1,000 packets. It is probably also what silenced daemons [on 150 machines](long-tail.md).

There are two cures. A sender keeps its queue short, and a node that sends is not given up for a late ping.

## The states

The driver gives each daemon one `NodeState`. Only `Reachability` changes it, from pings, from the bytes that the driver or a peer has had from the node, and from its tests of the node's peers. Any state may follow any other.

| State | When | Its own tasks, outputs and partitions | Other nodes' tasks | The allowance of bytes | A fault in the report, a handover, the fence command |
|---|---|---|---|---|---|
| Sound | It answers its ping within 2.5 s | Kept | Yes | In force | No |
| Suspect | Its ping is 2.5 to 10 s late, and the driver or a peer has had a byte from it in the last 2.5 s | Kept, and it gets its usual share of a new stage | No move and no speculative copy | In force | No |
| Gone | Its ping is late and nobody has had a byte for 2.5 s, or the ping is 10 s late, or its ping has failed, or it is cut off from many peers | Done or made again elsewhere | No | Lifted | It counts. A handover still takes 8 s |

While a node's ping is late, each other ping asks its node how long ago it had a byte from that one. A killed node refuses its connection and is gone at once, and a paused one sends nothing and is gone after 2.5 s, both as before.
A node that is cut off from the driver alone is a suspect until the connection's `Watchdog` fails the ping, after 4.5 s. It used to be given up 2 s sooner.

Four more verdicts are given beside that state. They have not yet been merged into it.

| Verdict | Who gives it | Who takes it back | What it does |
|---|---|---|---|
| Slow | `SlowNodeDetector`, after two tests in which the node was five times slower than a peer, and sent neither its share of the link nor half of what that peer could | A larger test | The same as gone, and a driver on that node hands over. It still does the work that no other node can |
| Set aside | `ExclusionPolicy`, if the node's tasks are late, fail or do not start | Time, from 30 s to 10 minutes | It gets no new work, and its queue moves. Lateness lifts the allowance only if no other node lags |
| Silent executor | `ExecutorMonitor`, after 4 s in which the daemon was no suspect | An answer, or a new executor | As for lateness. After 15 s it has failed |
| Draining | The operator | The operator | It gets only the work that no other node can do, and no copies |

## Admitting bytes at the sender

TCP and our frames both slowed down only for a loss, and such a port loses nothing until it holds 14 s of data. Now both also slow down for a queue of over 250 ms.

- **Calls.** Each connection has a `SendWindow` for its long messages, which reads the kernel's round trip and bytes in flight. That covers pulls, outputs' copies, repairs and downloads alike. A connection that has never seen such a queue has no limit, and costs one system call for each 64 KB.
- **Frames.** `CongestionWindow` is cut in any round whose shortest trip took over 250 ms.
- **Each fetch starts at the nodes after its own** (`PullQueue.sourceOrder`), where all used to start at the lowest-numbered.

| Option | Outcome |
|---|---|
| The driver halves a node's rate when its ping is slow, and sends the rate in the next ping | Not built. The signal comes twice a second and waits in the very queue that it should empty, and loads and repairs have no driver |
| One window for all of a process's connections | Not built. A paused receiver would hold a part of it until its call failed |
| Asking the kernel for BBR | Not built. It needs a module that the machine may lack or not allow |
| Capping `SO_SNDBUF` | Not built. It turns off the kernel's own tuning for the rest of the connection's life |
| Taking a fetch's sources in turn, a pull from each | Not built. A daemon keeps 48 idle connections, so on a wide pod each pull would pay for a handshake |
| A suspect gets no share of a new stage | Not built. Other owners would lack its kept runs, so a late ping would cost their bytes |
| Comparing a slow suspect's sending with the pod's mean | Not built. A slow node that all others wait for sends the most |

## Measured

Four window jobs ran on five nodes with ports of 5 Mbit/s, Reno and no fault. Each row is one night, on a host that had twice as much work as cores, so bytes and queues compare better than seconds.
The driver chooses by its figure for the link whether a night's rows go in frames or in pulls. The queues were read from `tc` twice a second.

| Code | Rows go in | Longest queue | Nodes given up | Times the computed load | Seconds |
|---|---|--:|--:|--:|--:|
| 0.6.0, in the night that first showed the bug | | | 3 | 2.36 | 165 |
| The window for calls, and the order of sources | Pulls | 0.7 s | 0 | 1.01 | 95 |
| The same | Frames | 4.0 s | 5 | 2.15 | 85 |
| The same | Not recorded | | 5 | 2.04 | 104 |
| All the changes | Frames | 0.9 s | 0 | 1.02 | 57 |
| The same | Pulls | 0.7 s | 0 | 1.01 | 132 |
| The same | Pulls | 0.7 s | 0 | 1.01 | 139 |

**Our wrong guess was that frames keep the queue short by themselves.** They do so only where the queue overflows early. The window for calls alone left the bug in every night that sent frames.

With queues of under a second no ping was late, so these nights do not show what the suspect state gains. Only `SuspectNodeTest` does, in simulated time. The order of sources was not measured by itself, and **nothing here has run on many machines**.

## What it costs

Behind a queue of over 250 ms that other people's traffic keeps full, each connection sends only 64 KB a round trip, and each sender two frames. Loss-based TCP would have fought for a larger share there. That was reasoned and not measured.

## What is left

- **The nights of pulls took up to three times what their ports needed.** In the slowest, one or two of the five ports were busy for most of the time. The likely cause is `TransferLimiter`, which allows one source and four copies on so narrow a link, whichever nodes they come from. The windows may now make it needless.
- **A slow node is still treated as gone,** and not only given less. Its test counts only what the node sends, and not what it receives.
- **Only answers to calls are signs of life,** and frames are not. A connection that is wholly silent for 4.5 s still fails, whatever the peers hear.
- **The wide pod's own excuses remain:** `haveManyJustFallenSilent`, and the pauses of `SlowNodeDetector`. They were made for stalls that only 150 machines have shown, so they should go once a night there has run without needing them.
- **Tasks still move by five rules.** One node that lags by itself lifts the allowance, and so does a held node whose partition has one holder (`TaskPlacement.orAHolder`). Closing that second way alone would make a small query wait five minutes behind another job's long task.
