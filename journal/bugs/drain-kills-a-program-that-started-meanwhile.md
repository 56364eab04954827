# Draining the driver's node killed the programs that had started meanwhile

**How it showed.** One program ran while the driver's node was drained, and a second started. When the first ended, the node left the pool, and the second failed half way through its writes.

**Cause.** A drain waits for the jobs that it sees at first. But programs are children of the driver, which stayed on the draining node and went on starting them. A sibling: a drain or an `add` that changed the failure domains, by leaving one rack or bringing the second, restarted every driver at once.

**Fix.** `ProgramPlaces` starts no program on a draining node. The program waits until the journal has the outcomes of those that are running, and a notebook's earlier queries have ended. The driver then gives up its seat. A draining node does not stand for election. A driver learns of new failure domains while it runs, and restarts only for `carpool racks`, which is refused while jobs run.

**What was tried or rejected.** Moving the driver as soon as the drain begins would end notebooks' running queries. Holding programs back until the node has left would stop them for as long as its data takes to move.

**A hole in the first fix.** A `drain` that was waiting for a program did not notice `drain --cancel`. If a second program then started and the node was drained again, the first command took the node out as soon as its own program had ended, and so killed the second. A waiting drain now ends when it is called off. After any other change to the pool's nodes it looks afresh for the jobs that it must wait for, and so may wait longer.

**Test.** `CancelledDrainTest`. `DrainedDriverTest` drains the driver's node, the last of its rack, between the starts of two programs. `SupervisorTest.aDrainingNodeKeepsItsDriverButStartsNoOther`.

**Cost.** During such a drain the pod's new programs wait for its running ones, and then for a new driver. A pod whose other nodes are all down gets no new driver until the drain is called off. Each program's start reads the list of nodes from ZooKeeper.
