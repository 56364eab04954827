# With disks slower than the link, frames were dropped and sent again

**How it showed.** With each write taking 3 ms, a shuffle that computed 147 MB sent 297.

**Cause.** A receiver that was a second behind stopped asking senders to slow down, and dropped what its inbox could not hold. That was meant for one straggler, but here every receiver did it. And even the smallest window is faster than a slow disk.

**Fix.** An ack now says when a quarter of the inbox is full. A sender stops for 250 ms at each such ack, unless that receiver is the only one behind, or one of ten (`Backpressure`).

**Test.** `FrameProtocolTest.sendersWaitForReceiversWhoseDisksAreFarSlowerThanTheLink`. The test of a lone slow receiver is unchanged.

**A hole in the first fix.** Receivers whose disks had all but stopped kept a sender at about 100 kB/s for as long as it had frames for them, and its frames for sound nodes waited too: 100 MB took 14 minutes. A receiver that is 30 s behind no longer asks anyone to wait (`receiversWhoseDisksHaveAllButStoppedDoNotHoldUpTheSender`).

**Cost.** An ack is one byte longer, so all nodes must run the same build. Two slow disks in a small pod now set its pace. A lone straggler, or a disk slower than about 0.3 MB/s, still pulls what it has dropped.
