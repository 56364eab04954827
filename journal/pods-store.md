# Tables in many pods, and six hundred daemons

With 40 pods at r=4 a chunk has 160 holders, and everything that was done once for each holder or each daemon had to be looked at
again. The bar: loading 3M rows (127 MB of Parquet, 91 MB of chunks) puts at most twice the source on the link, counting everything.
Measurements are single runs on a shared 32-core host whose load average was 30 to 60. Bytes are the kernel's unless said.

## The same chunks in unlike pods

Chunks fix results, so they are cut once, for the commonest shape of pod. For each other pod, `Chunking.holdersIn` lays the chunks and
that pod's batches end to end, largest first, and gives a chunk to the batch under its middle. Pods of the same shape get exactly their
product weights. In one with a node fewer, every node is within 10% of its share (`PodChoiceTest`). Filling the emptiest batch first was
set aside untried: it would give all of a small table to the large nodes.

## One transmission

| What would have cost too much | Estimated, at 600 nodes | Instead |
|---|---|---|
| Two calls for each chunk and holder | 80 MB | A `Shipment` offers a node up to 64 chunks in one call, at about 22 bytes each |
| Filling each holder's gaps by call | 1.6 copies of the table for each 1% lost | A frame that several nodes lack is multicast again |
| 160 receivers in a header | 320 bytes a frame, and a full frame split by IP | A bit for each node, which the socket filter tests |
| Every daemon reading 160 holders a chunk | 28 MB a table | `PackedSegment` names holders by their place in the layout, so that alike pods deflate away |
| Asking for room and uploading over two connections | 2 MB of handshakes a load | One connection |

Frames for several pods go to one address that all nodes join. DESIGN.md advises keeping memberships well under 600, but a batch has
holders in every pod, so smaller groups would mean sending it once to each. The filter drops a frame before it wakes a node that it is not for.

| Pool | All six tables, by the loader's meter | By the kernel, with ZooKeeper and the idle pool meanwhile |
|---|---|---|
| 150 nodes, 10 pods | 94.7 MB | 115 MB (0.90x the source) |
| The same, with fewer pings | | 109 MB (0.86x) |
| 600 nodes, 40 pods | | 1.3x |

Without multicast the client sends four copies, and each holder then serves one more, so the copies double in each round.

## Who mends what

A pod's leader restores that pod's copies, from any pod. For any other blob, the pod of its first live holder sees only that it has two
copies on two hosts (`Charge`). A dead pod has no leader, so nothing is copied on its account unless a last copy is at stake. A pod with
under half its nodes is not refilled either: its last nodes would take in the whole table.

An append records a layout, without holders, for a pod that is down. Its next leader fills them in, by unicast. With 12 nodes in
three pods: one pod killed, an append of 4.7 MB, the pod restarted; 20 s later it stored the table again. Lanes are kept, but not
batch sizes: the holders are drawn by disk size.

## What a daemon reads

- Every daemon read the list of members whenever it changed, which makes a start cost the cube of the pool's size. Now only leaders do.
- Every daemon read every job's records, an estimated 100 MB a night. Now a job has a tag whose name says whether it has finished and
  which nodes hold its files, and a daemon reads only the jobs that name it. It reads them all just before it deletes something.
- A daemon rests between reviews for a time that grows with the pool, so that all together make about 20 a second.

Not solved: a table is one document, so every daemon reads all of it after each append, and keeps 160 holders for each chunk.
At a million chunks that needs a document for each segment and pod.

## An idle daemon

Median resident MB of the daemons, just after `up` and after work.

| | Nodes | Fresh | After work | Not shared with others, after work |
|---|---|---|---|---|
| Before | 150 | 113 | 126 | 101 |
| A dynamic class archive, and a collection when idle | 9 | 119 | 128 | 78 |
| And 8 MB of young generation, and BoringSSL for ZooKeeper | 9 | 111 | 119 | 70 |
| A static archive without the keepers' classes, and a heap that is tight only when idle | 9 | 106 | 114 | 67 |
| **And C1 only for what runs 1,500 times** | 150 | **96** | **107** | **60** |

Work was a load, and in later rows also jobs. We expected an archive to lower the resident size. It does not, since all of it is mapped in; it lowers
what each daemon adds to the host. In the last run the largest plain daemon had 118 MB, and at 600 nodes daemons had 115. **The three keepers
have 133 to 151 MB**, with ZooKeeper and the dashboard.

A start took 4.2 s of processor time and now takes 2.5. `up` starts keepers first, then a pod at a time, and only a few more daemons at once than
the host has cores: 150 nodes were ready in 19 s, and 600 in 72. It had also listed the host's processes once for each node.

Idle traffic fell from 800 to 290 bytes a second and node, once a driver without jobs pinged every 5 s and not twice a second. ZooKeeper's pings
are most of the rest. An idle daemon still takes 0.5 to 1.1% of a core, spread over the JVM's own timers, those pings, the scrub and many small ticks.

## The load that ended without a word

Chaos seed 91802 was not explained. Sixty appends were slowed tenfold for 9 s, as it had been. Fifty-eight succeeded. The other two
coincided with the host running out of thread ids, so that a freed id was reused at once, and they showed two faults:

- One hung: the command waited for its child with `Process.onExit`, which after the child's end waits for whoever has its id. That was
  the waiting thread itself.
- One was killed by SIGKILL, and is the symptom of 91802. We did not see who sent it. But `down` and `up` listed a group's processes and then killed
  them by id, and an id that has passed to any thread of another process kills that process. They now check its start time.

A load now also names the code that ends its process, if that is not ours.

## Where a table goes when pods are down or full

| When | What happens |
|---|---|
| The pods named by `--pods` are all on one host, or in one of several [racks](../docs/racks.md) | A pod on another host, or in another rack, is added. Failing that, each chunk gets one more copy there. |
| Pods share a disk, as on one host | Pods are added only while the table takes at most half of that disk's free space. |
| A pod is down, has under half its nodes, or has too few for the copies while another has enough | It fetches the table, or the appended rows, as soon as all its nodes are back, and within five minutes in any case. A new table leaves it out if the disks that are up suggest that it has no room. |
| A pod has no room for an append | It no longer counts as storing the table. |
| A node is away for five minutes | Its pod makes its copies anew, from any pod. A last copy is duplicated after ten seconds. |
| A whole pod is lost | Nothing is copied, unless that leaves a chunk on one node, on one host or in one of several racks. |
| The network has no multicast | The client sends four copies and the holders pass them on. Every copy then crosses the network. |

Frames for several pods go to `multicastAddress` in `pool.json`. Pod K's own frames go to that address plus K + 1, on the same port.
In a [wide pod](../docs/deploying.md#the-network), frames for one or two pairs go to narrower addresses, from `multicastAddress` plus 1,024 on.
