# A changing pool, and the doctor

Single runs on one busy host, so trust the bytes and not the seconds. Nothing here has been tried on real machines or with 600 nodes.

## Where the list of nodes lives

Every process read `pool.json` once. Restarting the pool for each change would stop the night, and pushing the file to every machine misses
those that are down. So the list is a document in ZooKeeper (`Lineup`) that every process watches, and `pool.json` is a copy that finds the way
there. Ids are never reused, because tables, outputs and frames name nodes by them. A driver takes a new node in without a restart: to the exchange it
is like a node whose disk was wiped.

## What moves

Placing a table afresh would move nearly all of it. `Reshaping` moves only the copies of the node that comes or goes, and picks for each the
batch that is furthest below its share. These are computed loads (link bytes for each byte of map output, even keys) in a pod of 2,10,3, for one mid node:

| Code | Table | Chunks | Before | Added: nothing moved | share moved | loaded afresh | Gone: copies dropped | copies moved | loaded afresh |
|---|---|---|---|---|---|---|---|---|---|
| complete, r=2 | 0.1 GB | 108 | 0.422 | 0.454 | 0.433 | 0.427 | 0.475 | 0.414 | 0.416 |
| complete, r=4 | 0.1 GB | 1,365 | 0.172 | 0.218 | 0.216 | 0.177 | 0.186 | 0.180 | 0.166 |
| | 2 GB | 1,709 | 0.172 | 0.218 | 0.192 | 0.177 | 0.186 | 0.174 | 0.166 |
| | 200 GB | 4,645 | 0.172 | 0.218 | 0.181 | 0.177 | 0.186 | 0.167 | 0.166 |
| grid, r=2 | 0.1 GB | 60 | 0.422 | 0.454 | **0.480** | 0.427 | 0.474 | 0.456 | 0.416 |
| grid, r=4 | 0.1 GB | 192 | 0.230 | 0.273 | 0.254 | 0.237 | 0.248 | 0.229 | 0.222 |
| | 200 GB | 4,112 | 0.230 | 0.273 | 0.237 | 0.237 | 0.248 | 0.224 | 0.222 |

A node that holds nothing can cancel nothing, so adding one makes shuffles *larger* until it has its share. That share is 20 to 22% of one copy at r=4, and
10 to 11% at r=2. With about one chunk a batch, a move empties one batch to fill another, and can do harm. So `add` computes both loads for each segment, and moves it only
for a saving of 2%. A successor that takes a node's place in the layout leaves the load exactly as it was.

The first search for the newcomer's chunks kept them all in a queue by price. Every move changed every price, and 4,000 chunks took 1.4 to 2.8 s, with a drain's search.
Comparing 100 drawn at random for each move gave the same loads to within 0.001, in 0.1 to 0.9 s.

On a pool of two pods of 1,5,1, with 197 MB of scans in 85 chunks at r=4, four jobs ran during each change. All outputs stayed byte-identical.

| Change | Moved, outputs included | Shuffled by the next night | Gain over uncoded |
|---|---|---|---|
| None | | 45.2 MB | 8.36 |
| A mid replaced; the command killed after 9 s, and run again | 172.5 MB | 45.2 MB | 8.36 |
| A mid added to each pod | 92.2 MB each | 65.7 MB | 5.95 |
| A large and a keeper drained at once | 285 and 92 MB on the link | 48.6 MB | 7.83 |

Those two drains showed a mistake. A move was recorded only if the chunk's holders were unchanged in *all* pods, so each drain spoilt the other's pass. Now only its own pod counts: two drains and a replacement at once, in 60 nodes, each moved its 48 chunks once.

## Jobs that are under way

A job is planned on a snapshot of its tables, perhaps hours before it starts. Waiting for all unfinished jobs would make a drain last the night, and waiting for none would
lose the files that a running job has yet to commit. So a stage looks up its chunks' holders when it starts, and a drain waits only for the jobs that are running when its moves end.
A queued job's own scripts [are looked up again too](bugs/queued-job-whose-scripts-have-moved.md).

## A node that returns

The leader gives an absent node's chunks to others, and before, the node then deleted its own. Giving it a share as if it were new would fill the batches with other chunks,
and send them all. So the leader notes who stood in for each chunk (`StandIns`), and the node takes exactly those back before it collects garbage. An heir does the same for a lost node.

## Moving a keeper

ZooKeeper's own reconfiguration keeps the members in its log, and our admission of members ([zookeeper.md](zookeeper.md)) must know them before that log can be trusted. We did not try it.
Instead the two keepers that stay restart their servers with the new list, as in a rolling restart. The danger is two quorums: {old, B} by the old list and {C, new} by the new.
The new keeper cannot serve until B and C have both answered it, and each answers only when its own server has the new list. A keeper with an old list gets no answer at all, and
learns the new one as a client. `LineupTest` holds one of the two back, and brings the old one back from the dead.

## Appends

Every load of a table scattered its chunks with the same seed, so appends too small to fill all batches filled the same few every night. The seed now follows the last segment.
The busiest node's part of a week, over its fair share, in a grid of 2,10,3 at r=4:

| Rows a day | 10,000 | 30,000 | 200,000 | 2,000,000 |
|---|---|---|---|---|
| One seed | 1.70 | 1.42 | 1.06 | 1.06 |
| A seed a day | 1.46 | 1.23 | 1.06 | 1.06 |

## The doctor

It tests with the daemons' own frames and calls, since `ping` and `iperf` would pass through other firewall rules. On a link shaped to 400 Mbit/s it measured 396 for one path
and 397 for four at once, and took 7 s for 4 nodes and 6.5 s for 60. `tools/deploy-check` found two faults of ours:

- The doctor passed a switch port that dropped full frames. A sender asks a silent receiver with an empty frame, and the probe took the answer for success.
- With an external ZooKeeper, the doctor crashed at its first call: only the embedded one's TLS had been loading Netty's native library for clients.

The release is 318 MB, nearly all of it Spark. The systemd unit has been read by `systemd-analyze verify`, but not run.

## What each change moves

| | What happens | What moves |
|---|---|---|
| `carpool add d --class mid --address 192.0.2.14` | It joins the pod with the fewest cores (or `--pod`), and reduces from the next stage on | Its share of each stored load, where that makes shuffles smaller; with `--no-move`, nothing |
| `carpool drain b` | It gets no new work. Once all that it held is synced elsewhere, and the jobs and loads that were running have ended, it leaves and its daemon ends | Its own copies, each to the node that keeps the code most even |
| `carpool replace b d --address 192.0.2.14` | Both, and `d` takes `b`'s very place in every code. `b` may be lost already, except in a pool of two nodes: there, first start it with an empty folder at its old address | `b`'s copies, all to `d` |

A [mirrored table](../docs/tables.md#copies-and-codes) follows the pod's pairs. A replacement joins its predecessor's partner. An added node joins the spare, and
the two get their share; if there is no spare it becomes one, and gets nothing yet. A drained node's place goes to the spare; if there is none, its partner
becomes the spare, and the copies of both move. So add and drain nodes two at a time. `drain --cancel` moves mirrored chunks back.

- **An open `carpool connect`** holds up a drain, and the freeing of dropped tables, only while one of its queries is running.
- **A driver's node** that drains starts no more programs. They wait until the running ones have ended, and the driver then moves to another node.
- **A keeper** that drains first hands ZooKeeper to another node, which interrupts it for a few seconds. The other keepers must be up.
- **The keepers follow the pool.** A pool of two nodes has two, and stops without either. It gets its third with its third node.
  From 16 nodes on it has five, and works without any two. It goes back to three when it has fewer than five nodes. After each of
  these commands, and at `carpool up`, keepers that share a host or a rack move to one that has none. `status` and `doctor` warn until they have.
- **A second host or rack** gets a copy of every file. `add` and `replace` wait for that, except with `--no-move`.

- **A pod keeps at least two nodes.** If it is left with fewer nodes than a table has copies, the table has one copy less.
  If the others lack room, or could only keep a file on one host or in one rack, the drain stops and says so. `drain --cancel` then keeps the node.

## What the doctor tests

| Tested on | |
|---|---|
| Every node | That it answers; its build and Java; cores, memory and disk against the pool's file; that each data folder takes writes and has room; missing copies; socket buffers, open files, its clock |
| Every ZooKeeper server | That it confirms a write, and how fast; the session timeout that it grants |
| A pool with racks | That it could lose any one: see [racks.md](../docs/racks.md#seeing-them) |
| Six nodes in different racks or on different hosts, or `--sample N`, or those that you name | The disk's rate and the time of a sync. From each to the next: UDP, the largest frame that arrives, multicast, and the rate alone and all at once |
