# Open: A drain of the second rack's last node puts all copies in one rack

**How it shows.** In a pool of two racks, `drain` of one rack's last node goes ahead, although [the guide](../docs/racks.md) says that a drain stops before it puts all of a file's copies in one rack. The copies stay on different hosts.

**Found by.** A review of the code.

**Cause.** A rack counts only while it has a node that takes work. Once its last node is draining, the pool has one rack, and no move seems to make a file less safe.

**State.** Open. A refusal in `Lineup.drain`, for a node that is up, passed a unit test but was withdrawn. This drain is how a pool gives up a rack while its programs run, and `DrainedDriverTest` requires that it works. The other way, `carpool racks`, restarts the drivers.
A fix needs an option by which the operator consents. It must also let a pool that has lost one of its two racks drain the lost nodes, since no job completes until then.

**For users.** Add a node in another rack before you drain a second rack's last node, unless you mean to keep only one rack.

**Test.** `known-bugs/run drain-gives-up-the-second-rack` is expected to fail.
