# ZooKeeper: what it doesn't give, and what we added

Times are from three keeper processes on a 32-core machine that other work kept at a load average of 50 to 130, so
they are pessimistic. They come from single runs of a throwaway driver; the tests assert results and bytes only.

## A member with an old or empty disk

**Problem.** A write is confirmed by keepers 0 and 1 while 2 is down. All stop, and 1 comes back wiped, rolled back or
corrupt. If 1 and 2 start first they form a quorum, and 0 then drops the write to match them. With our check taken out,
`KeeperTest` lost the table in all three cases. An old disk looks like any other, so every start is suspect.

| Option | |
|---|---|
| Mark a fresh folder, and let only that wait | Misses a rollback. Not built. |
| Start when the others serve, or when all answer and we are the freshest | Checks once. If the freshest dies before we have caught up, we still vote with the laggard. Not built. |
| **Learn a floor, and check the result of every election against it** | Chosen: `Admission`. |

At each start a keeper asks all the others, on a status port, how far their logs go. Whatever it once helped to commit is
on one of them, so the furthest answer covers it. Until its own log reaches that floor it does not lead, and follows only
a leader whose log does. A keeper served 1.1 to 1.8 s after `Keeper.start` returned (9 starts; that was 2.6 to 3.7 s after the JVM's
launch). One rejoin in an earlier run took 11.4 s from launch; it did not recur and we did not find out why.

**Wrong guess.** We compared (epoch, zxid) as ZooKeeper reports them. In an epoch without writes the leader reports the
epoch's first zxid and its followers their last write, so a keeper that rejoined an idle pool never reached its floor, and the
next loss of a leader stopped the pool. A test reproduced it; `Position` now makes the two equal.

**The price.** While one keeper was down, another that restarted waited for it, and the pool had no quorum. Nothing can tell that
from the dangerous case. Release 0.4.0 [tried](zookeeper-restart-with-a-server-down.md), and [lost a confirmed load](bugs/reverted-keeper-loses-a-confirmed-load.md). If the first is lost for good the operator says so (`carpool up --force-quorum`), and it must come back,
if ever, with an empty folder. The argument covers one bad disk at a time. A pool of one keeper has no protection, so [a pool of two nodes has two](bugs/pool-begun-with-two-nodes-dies-with-one.md).

Data that cannot be read is set aside and copied from the others. If all three are damaged the pool stays down rather than
start empty, since an empty catalog would disown every blob. The last data that was set aside stays in `zookeeper/set-aside`. A server whose log write fails is restarted from its disk, in
the same daemon. With one keeper's file system filled under load, the longest write took 1.6 s, the daemon lived, and
the keeper answered 1.2 s after space was freed.

## A gap in the leader's log

**Problem.** In a [chaos run on 37 nodes](chaos.md#wide-mirrored-pods), a keeper came back with an old disk, caught up, and from then on lacked some
confirmed writes. Its clients saw a live node as absent and the pod as leaderless. Had it been elected and sent the others a snapshot, those writes would have been lost.

**Cause.** A member that catches up by snapshot goes on appending to its log, which then has a gap. If it later leads, ZooKeeper 3.9.4 serves a member
that is far behind from that log, and does not look for gaps. The follower only logs "First digest mismatch". The transaction that it named was the first after the leader's
own snapshot, which is how we found this. It takes two members that missed the same writes, so one of them must have an old disk. `Admission` cannot see it, since the log's end is right.

| Option | |
|---|---|
| Always send a snapshot (`forceSnapshotSync`) | Every election would copy the whole catalog. |
| Set a keeper's data aside when its digest differs | It finds the damage only afterwards. Not built. |
| **Never send from the log on disk (`snapshotSizeFactor=-1`)** | Chosen. The last 500 writes still come from memory, which has no gaps, and a member further behind gets a snapshot. |

`KeeperTest` makes such a gap. Before the change, the keeper with the old disk served without a confirmed table.

## Once, and only from the current attempt

After a lost reply, ZooKeeper's client cannot know whether a write was applied. Every write is one `multi` that first raises
the version of a receipt node private to the writer, and then checks the pod's epoch. A repeat that fails at the receipt was
applied before. Without the receipt the tests saw `[first, second, second]`; without the epoch check, a commit that was held
on the wire during a takeover went through. Through six pauses and kills of keepers, 16,235 increments were confirmed and
16,235 recorded.

`sync` is answered by the leader alone, which may have been deposed, so reads that clients act on begin with an empty write.

## Electing a pod's leader

Curator's recipes tie leadership to a session, and a client gives its session up after 6 s without a server. A paused
ZooKeeper leader held up writes for 5.0 s in one trial and 7.1 s in another, so that could restart the driver for no fault of its own. Our
leader moves its seat to its new session, and has lost only when another has taken it. A test stops ZooKeeper for 12 s.

| Fault | Longest write | Pod's leader |
|---|---|---|
| ZooKeeper's leader killed (7 times) | 0.7 to 1.8 s | kept, where it was on another node |
| ZooKeeper's leader paused | 5.0 s | kept |
| Pod's leader paused (twice) | 0.03 and 4.4 s | replaced after 5.7 and 5.9 s |
| Both on one node, paused | 7.1 s | replaced after 10.5 s: a new ZooKeeper leader renews all sessions |
| 45 s at 100 Mbit/s, 30 bulk TCP flows, 5% loss | 2.2 s (mean 0.4 s) | kept |

## A node that had joined, and was not yet live

`ResettlementTest` failed once in CI: a drain found that its heir, which had just been started again, was not there. We suspected a cached list
of members, a stale connection and a lease, and it was none of them. `Membership.join` only asked a background thread to create the node's entry,
so `Node.join` could return before anyone could see the node. With six copies of the test on four cores it failed 31 times in 150. Each time
the heir was missing from the live nodes, no node had refused a copy, and the heir was there two seconds later.

A driver had the same race: it published itself as ready before its pod was among those that take jobs. Making the test wait would have hidden both.
Now `Presence.establish` returns once the entry exists, and the same runs failed 0 times in 150. `MembershipTest` holds back the requests, and fails every time on the old code.

Repeating the unit tests of `link`, `pool` and `node`, eight classes at a time on four cores, found one more race: `CandidacyTest` twice found a receipt too many.
A pool that was closed during a write deleted only its idle receipts. It now refuses new writes, and waits for those under way (`WriterTest`). Repeated alone, that case
failed 19 times in 123 before, and 0 times in 129 after.

## Size and traffic

Documents are deflated JSON. Beyond 128 KB they are first written as parts, and the `multi` swaps only their names. A table of
100,000 chunks is 11.2 MB of JSON and 3.4 MB stored; it took 1.2 s to commit and 1.0 s to read, and 24 s to commit on the
lossy link above, where no leader changed. A job is three documents (text, output, the rest), cached by version.

| By the kernel's count, replication included | Bytes |
|---|---|
| Idle: three keepers, four clients | 3,500 to 4,600 a second |
| Submitting 41 jobs, with two watchers reading | 301,000 |
| One progress update, with two watchers reading | 5,600 |
| Listing every stored file when nothing changed | 1,800 |

## TLS

Two things failed first. ZooKeeper finds no trusted certificate in a key store that holds only a key's entry, so the secret also
has the certificate as PEM. And we expected Netty 4.2 to check host names whatever ZooKeeper is told, so `KeeperHosts` offers
every keeper under the certificate's name; we have not tried without it. `StrangerTest` tries plain text, no certificate and another pool's on each
port. An external ensemble gets a digest ACL from the secret; its TLS is the operator's to set up.

## Known limits

- ZooKeeper's connections cannot be given a source address. On loopback they come from 127.0.0.1, so a firewall rule on a node's
  127.x address does not cut off that node's own sessions.
- Changing one holder rewrites the table's whole document. `Holdings` takes many changes at once for that reason.
- Nights are never deleted, and one night can have only as many jobs as fit one `multi`: a few thousand, by estimate.
