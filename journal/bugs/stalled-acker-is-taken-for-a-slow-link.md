# A stalled acker was taken for a slow link

**Found by** making `FrameProtocolTest` as strict as it was. [The fix for slow links](slow-link-repeats-frames-beyond-the-load.md) had made its case of 150 nodes fail, and the simulation had been eased. No release had this bug.

**How it showed.** That case, in which nodes wait for a processor two thirds of the time, was run with 20 seeds and the simulation of 0.4.0:

| Senders of | Payload's share of the link | Seeds under the test's 0.9 | Seeds that end with a frame unread |
|---|---|--:|--:|
| 0.4.0 | 0.92 to 0.95 | 0 | 4 |
| 79317d94 | 0.79 to 0.95 | 7 | 2, among them the test's |
| This fix | 0.92 to 0.95 | 0 | 3 |

**Cause.** `QueueShare` judged the link by the last round trip. One acker that had waited for a processor thus made a sender pause for up to two seconds, while the link was idle.

**Fix.** It goes by the least of the last five round trips. A sender that has been idle starts that count again, so its first slow trip still counts. The slow-link cases send the same bytes as before, over ten seeds.

**What failed.** The least of two or three trips left one seed under 0.9. Going by the last trip again after each loss left one at 0.90.

**The unread frames are no loss.** In all 60 runs every frame had reached its receivers' sockets. Only one receiver acknowledges a frame, so another may be stalled when the sender is done, and a daemon reads its socket before it judges a round.
The test's seed passes again, but as the table shows, any change of timing has about one chance in six of leaving such a frame.

**Cost.** Where the link becomes slow with no idle second before, a simulated round sends up to 9% more than with the last trip.

**Test.** `FrameProtocolTest.anAckerThatStallsIsNotTakenForASlowLink` has the three worst seeds, which gave 0.79 to 0.82. `aWidePodFillsTheLinkWithFewAcksAndRepairs` is as in 0.4.0, and fails without the fix.
