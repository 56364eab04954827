# The pool's own traffic made sound nodes look dead or slow

**How it showed.** Five equal nodes each sent through a port of 5 Mbit/s, and nothing failed. The driver gave up nodes as unreachable or slow, and handed over three times. A job sent 2.36 times its computed load.

**Found by.** Testing of the limits.

**Cause.** Pulls, copies and frames slowed down only for a loss, so they filled each port's queue with seconds of data. A ping that waited there for 2.5 s made its node count as failed, which lifted the allowance of bytes. A speed test that waited there made it count as slow, unless the node sent its share of the link's figure, which was far too high.

**Fix.** Calls and frames keep the queue to about 250 ms. A node whose ping is late is only a suspect while anyone gets bytes from it. A slow test is also excused if the node sends half of what its peer could, whatever the link's figure is. [The states of a node](../node-states.md) has the design and the measurements.

**A first attempt** bounded only TCP. Nights that sent frames still gave up all five nodes.
Another added all that a node sent to its tested speed. Testing of the fixes showed that a sick node which sent half of its share was then never excluded, which the simulation's `SickNodeTest` had demanded.

**Tests.** `SendWindowTest`, `CongestionWindowTest.aQueueThatNeverOverflowsIsKeptShortAndBusy`, `GapFetcherTest`, `SuspectNodeTest`, and the simulation's `SickNodeTest.norIfTheLinksFigureIsFarTooHigh`. Each was seen to fail with its part of the fix undone. They use models of the network, and no system test has a port for each node.

**Cost.** Pings have two new fields. A node that is cut off from the driver alone is given up 2 s later, and a daemon that answers nothing but its connection's keep-alives 7.5 s later. Transfers give way to other people's traffic where that keeps a queue of over 250 ms.
