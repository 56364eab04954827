# A ZooKeeper server that nobody could reach kept winning elections

**Found by** the testing of this release's fixes, which saw once that cutting off one node of three stalled a job.

**How it showed.** All packets to and from one node's address were dropped on loopback. ZooKeeper's own connections come from 127.0.0.1, so that node could still call the others, as behind a firewall that blocks only incoming connections.
In ten such cuts the job always completed, with the right count. But in some, where the node had led ZooKeeper, the pool had no quorum for over 20 s.
With only one server's quorum port blocked, two starts of a pool had no quorum for 25 and 46 s. The stall that was first seen was longer, and its logs are gone, so this is only its likely cause.

**Cause.** The unreachable server takes part in elections over connections that it has made itself, and wins them if it has the longest log or the highest id. The others then try for 20 s to connect to it.
Whether it also wins the next election was a race.

**Fix.** A server that was elected, and to which no quorum connected, sits out for 2 s. That doubles each time, up to 24 s, until it is in a quorum again. To the others this is the same as a pause, so it cannot lose a write.
They also give up connecting to a leader after 4 s. The same two starts then took 13 and 28 s, on a far busier host.

**Cost.** If the others need that server for a majority, the quorum returns up to 24 s after the fault has ended.

**Test.** `ServerRestartTest.aServerThatNobodyCanFollowLetsAnotherLead`, which fails without the fix.
