# A drain of the second rack's last node put all copies in one rack

**How it shows.** In a pool of two racks, `drain` of one rack's last node went ahead, although [the guide](../../docs/racks.md) says that a drain stops before it puts all of a file's copies in one rack. The copies stayed on different hosts.

**Found by.** A review of the code.

**Cause.** A rack counts only while it has a node that takes work. Once its last node is draining, the pool has one rack, and no move seems to make a file less safe.

**Fix.** `Lineup.drain` refuses such a drain before anything changes, also as part of a `replace`. `drain --give-up-rack` consents to it.
A first fix had no such option and was withdrawn, because this drain is how a pool gives up a rack while its programs run.
A node that is down needs no consent, since a pool that has lost one of its two racks completes no job until the lost nodes are drained.

**Test.** `LineupTest.theLastNodeOfTheSecondRackIsDrainedOnlyIfTheRackMayBeGivenUp`, and `DrainedDriverTest`.

**Cost.** A script that drains a pool down to one rack needs the option.
