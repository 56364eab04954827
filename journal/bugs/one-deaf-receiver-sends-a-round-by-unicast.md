# One receiver that missed multicasts sent a whole round by unicast

**Found by** the measurement of [every job against its load](../jobs-against-their-load.md). With no fault, on an overloaded host, one sender logged that multicast had stopped.

**How it showed.** That sender's job stayed within P6. [An earlier night on 40 nodes](../lagging-nodes.md), in which several senders did the same, had a stage of 3.6 MB send 2.3 times its load.

**Cause.** After three failed tests for one receiver, a sender suspected all of them. Each then got its frames by unicast until it had confirmed a multicast.
That costs a round trip's frames for each receiver, and in a short round on a wide pod those are all the frames there are.
Why a sound receiver failed three tests is not known. A full socket or a full queue would explain it.

**Fix.** The first receiver that fails is suspected alone. All are suspected only if a test fails three times again while that suspicion lasts.

**Cost.** When multicast really stops, a sender finds that out for two receivers before it gives up on the rest. The tests of such an outage pass with their limits unchanged.

**Test.** `FrameProtocolTest.oneReceiverThatMissesMulticastsDoesNotSendAShortRoundByUnicast` sent 1.58 times its payload without the fix. The overloaded night on 40 nodes cannot be repeated at will, so only the simulation shows this fix.
