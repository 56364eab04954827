# Open: When disks are slower than the link, nodes acknowledge frames and drop them, and the rows are sent again

**How it shows.** On four nodes at r=2, a shuffle computes 147 MB and sends 149. Then `strace` makes each of the daemons' positioned writes take 3 ms, like a seek. The job now sends 297 MB, by the report and by the kernel: 146 MB are repairs, and headers and calls stay at 2. Without multicast (give the script `--no-multicast`), repairs rise from 0 to 143 MB. That fits the unexplained 10 GB in journal/fleet.md, where a datagram of many small spans is slow to decode.

**Cause.** `Inbox.isBusy` (link/src/main/java/carpool/link/Inbox.java) asks senders to slow down only while over 4 MB wait and the oldest has waited under a second. A node that decodes under 4 MB/s never asks. After one stall of a second, one that decodes under 32 MB/s stops asking. `Inbox.offer` then drops what exceeds 32 MB, and `Endpoint.onDatagram` acknowledges it all the same. That was meant for one straggler, but here every receiver does it.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** Where the disks are slower than the link, frames are dropped and sent again. Only faster disks avoid it.

**Test.** `known-bugs/run slow-disks-drop-acknowledged-frames` is expected to fail. [Its folder](../known-bugs/slow-disks-drop-acknowledged-frames/README.md) has the full description.
