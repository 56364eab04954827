# Open: Nodes that were down refuse the right catalog after a backup has been tried

**How it showed.** With an external ZooKeeper, two of a pool's first three nodes were down during a backup and a later load. The backup was restored, and the other three nodes refused it. With the pool's own catalog back, `up` failed, since a node that had been down took it for an older one.

**Found by.** A tester of [the fix for one such node](right-catalog-is-refused-after-a-refused-backup.md). The limits on that page are further cases of this bug.

**Cause.** A node raises no stamp of its own accord until most of the first three nodes have joined. The pool works without those, so two of them can miss a change, accept the backup, and be each other's majority.

**Fix.** None: [the bug is open](../../known-bugs/two-nodes-that-were-down-refuse-the-right-catalog/README.md). No change was written. Two were considered:

- Each node could wait for most of all the nodes. Hundreds of starting nodes would then poll each other. Only three nodes witness a change, so the majority of a large pool could also accept a backup.
- Each node could wait for all of the first three. One node that stays down would then keep the others from stamping, and so from noticing some backups. That risks data, whereas this bug only stops a start, which `up --accept-catalog` on the right catalog mends.

**Test.** The script in `known-bugs/`, which is expected to fail.

**Cost.** None.
