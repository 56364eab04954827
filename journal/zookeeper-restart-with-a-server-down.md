# A ZooKeeper server restarts while another is down

**This design was withdrawn in 0.5.0,** apart from the five servers, because [it lost a confirmed load](bugs/reverted-keeper-loses-a-confirmed-load.md). The page describes 0.4.0.

**Problem.** With one of three servers down, a restart of another stopped the pool until a person came. A server that starts had to hear from all
the others, because [an old disk looked like any other](zookeeper.md#a-member-with-an-old-or-empty-disk). On hundreds of machines one is often down for hours.

The danger is real. Say A and C confirm a write while B is away. A returns with an older disk, and C is down. If A and B form a quorum, the write is lost.
So A may vote without C only on evidence that its disk is whole.

## Options

| Option | |
|---|---|
| A mark written at a clean shutdown | A backup of a stopped node has the mark too, and `KeeperTest` restores exactly such a backup. A crash leaves no mark, and neither does `carpool down`, which kills. Not built. |
| Trust B's log if B never stopped | B may have been paused or cut off, and cannot tell. Not built. |
| A start counter that the other servers remember | It misses a backup taken since the last start. Not built. |
| Five servers, and the old rule | Any restart would still wait for all the others, so two faults would leave three voters and no slack. Small pools would gain nothing. |
| **Verify the disk, locally and against what the others have seen** | Chosen: `DiskVerifier`. Large pools also get five servers. |

## The rule

A server's disk is **verified** if all of these hold:

1. **It is the original folder** in which the server last caught up. `DiskMarker` is a checksum over the inode number and change time of an empty file, which no backup program can
   set. A restore that touches only changed files, as rsync does, replaces `end-of-log` or sets its modification time back, and either shows.
2. **Its log is whole.** After each sync of the log, and before the acknowledgement, the server syncs the last zxid to `end-of-log`. The replay must reach it. Gaps were already found by `KeeperLog`.
3. **No server that answers knows better.** A server that cannot verify its folder draws a new disk id, and the others save that id before they answer it. Serving members also tell each other every two seconds
   how far their logs are synced (`SeenDisks`). This exposes an original disk that was unmounted for a while, and a snapshot of the block device.
4. **It belongs to the present set of servers,** or to the one just before. The marker records the number of changes, so an old `pool.json` or a former server's folder does not count.

A starting server learns its floor, as before, once all others have answered. Now it is also enough that the verified servers among those that answer, itself included, are a majority.
If it is not verified itself, the current leader must be one of them. Until its log reaches the floor it does not lead, and follows only a leader whose log does.

## Why that is safe

ZooKeeper is safe if no voter has forgotten a write or an epoch that it acknowledged. A verified server has forgotten nothing, so its restart is the ordinary crash that ZooKeeper is built for.

An unverified server may have forgotten anything. Each confirmed write was on a majority, which shares a member with the verified majority that answered. So the floor covers the write, and the server helps no leader that lacks it.
A write may also be half confirmed: the leader holds the forgotten acknowledgement and waits for one more. That write is in the leader's log, which is why the leader must answer.
With three servers an unverified one therefore still needs both others. With five it needs three.

When the set of servers changes, the new member is unverified, so a majority that does not include it has moved to the new set. Their markers say so before they answer. Too few verified members of the old set are left for a quorum.

## What cannot be told apart

A snapshot of A's whole block device or virtual machine keeps inodes and change times. These two histories then leave the same bytes on A and B:

- B goes away. C fails. A restarts. B returns.
- B goes away. A's snapshot is taken. A and C confirm a write. C fails. A is reverted to the snapshot. B returns.

No rule can go on in the first and wait in the second. We go on, and in the second the write is lost. That needs all of: a block-level snapshot no older than the last that B heard from A (about two seconds before B went away),
a revert to it, B away until then, and C down. A disk that acknowledges syncs and then loses both the log's end and the note has the same effect.
The [witnesses' stamps](bugs/recent-backup-of-the-catalog-passes-for-the-present.md) on other nodes still make those nodes refuse the older catalog, so they delete nothing by it.
The guide says to delete `zookeeper/` after reverting a snapshot.

The rule errs to the side of waiting after `chown -R`, a move to another file system, or a first start after an upgrade. Such a server needs the others once, as every server did before.

## Five servers

A pool of 16 nodes or more gets five, in as many racks as it has. They bear two that are down and a restart of a third, or one down and one with an empty disk.
`add` and `up` add them one at a time. A pool that shrinks keeps five while it has five nodes, so that one near the limit does not change back and forth, and then goes back to three.
The limit of 16 is a judgement: it leaves the standard pod of 15 nodes as it was measured.

## Cost

Each group of commits takes a second sync, of 16 bytes written in place. With three servers in one process, on a machine at a load average of 35, the median write took
1.8, 1.9 and 1.4 ms before, and 1.4, 2.2 and 2.2 ms after, in alternating runs of 600 writes. On a spinning disk it should double. Leaving the note unsynced would be free, but a power loss could then hide the lost end of a log.

With one server down, the first write after a restart of another was confirmed 1.1, 0.9 and 1.7 s after that server's start. Before, it never was.

**Tests.** `ServerRestartTest` in `pool` has each case above, and `ZooKeeperFaultsTest` runs a job and a load through both faults. `KeeperTest` and `AdmissionTest` are unchanged.
