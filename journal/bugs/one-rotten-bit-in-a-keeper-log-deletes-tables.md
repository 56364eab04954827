# One flipped bit in one keeper's log made the nodes delete a table

**How it showed.** A bit was flipped in the length of a record in a follower's older log. After a restart that keeper lacked a table, and the nodes that read from it deleted their chunks.

**Cause.** ZooKeeper's checksum covers neither a record's length nor its end marker. It takes damage there for the end of the file, and goes on with the next one.
If that begins a new epoch, nothing shows the gap. The collector then deleted on one server's word.

**Fix.** There are two defences.

- A keeper repairs a length or a marker from the record's checksum (`LogFraming`). At each change of epoch it leaves a milestone that names its last zxid. A replay that skips a zxid, or
  misses a milestone or the zxid of an unreadable snapshot, is damage: the data is set aside and copied from the others. A lone keeper stops with a message.
- Before it deletes anything, a node asks a majority of ZooKeeper's servers, each alone (`Pool.askQuorum`). A blob stays if any of them lists it differently, or knows of a load or job that may yet commit it.
  A node that reaches no majority deletes nothing, and still mends its lost copies. At first its whole review ended there (`WrongCatalogTest.aNodeThatReachesNoMajorityOfTheServersKeepsItsGarbageAndStillMends`).

**Tests.** `KeeperTest.aMemberDoesNotServeWithoutTheEndOfAnEarlierEpoch`. For the second defence by itself, `WrongCatalogTest.nodesThatReadFromAKeeperWhichLacksATableKeepItsChunks` and two cases in `CollectorTest`.

**Not chosen.** Setting the data aside at ZooKeeper's "First digest mismatch". That message also came in 10 of 44 sound catch-ups, and could take two good keepers out at once.

**Cost.** Each sweep opens a connection to every server, and compares the versions of the catalog's documents on two of them. A log from an earlier release has no milestones, so
at the first start a file that is missing from the very end of an epoch is met only by the second defence.
