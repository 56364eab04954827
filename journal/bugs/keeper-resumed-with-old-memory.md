# A ZooKeeper server that is resumed from an old snapshot of its memory can lose a confirmed change

**Found by** reasoning about the limit of [the fix for reverted disks](reverted-keeper-loses-a-confirmed-load.md). It has no script, since it takes a virtual machine.

**How it would show.** The servers are A, B and C. B is cut off, and A's whole machine is snapshotted. A and C confirm a load. C goes down, A is put back to the snapshot, memory and all, and B's link returns. A and B elect a leader, and serve without the table.

**Why no program can prevent it.** Take a second history, in which A is only paused at the moment of the snapshot, no load is confirmed, and C goes down. When A runs again, its memory and its disk are the same in both histories, and so is all that B has seen.
So A and B act alike in both. If they serve, the first history loses its load. If they wait for C, then no pool outlives the loss of one server while another has merely been paused or cut off for a moment, which a server cannot even always notice.

**Witnesses that were considered.**

- A jump of the wall clock against the monotonic one. It comes only if the hypervisor or NTP steps the clock, perhaps minutes later, and a plain pause has it too.
- The other nodes' stamps. The two servers may be the change's only witnesses.
- The hypervisor's generation id, which exists for this purpose. Linux announces a change of it as an event for udev, not as a value that a server could read before each vote. So the server could vote first.

**What we do.** [The guarantees](../../docs/guarantees.md#what-is-assumed) state the assumption. A machine that boots from a restored disk is safe, because its server then starts and waits for the others.
It takes three faults at once: if B had the change, or C is up, the longer log wins the election.
