# A program's save failed if its node was cut off for a few seconds

**How it showed.** A program's node received no packets for 5 s. Its driver and its ZooKeeper session lived on, but its `saveAsTable` failed with "no intact copy of part-00002.parquet can be reached". That ended the job, even with `--restartable`.

**Found by.** `ChaosWithProgramsTest`, in one run. A review of the code found the other three places.

**Cause.** Tasks wait 30 s for a file that is out of reach, but a program's own process asked each node only once, and a node counts as silent after 4 s. That was so when it fetched the rows that its tasks had written,
when it asked the nodes for their free space, when it uploaded chunks, and when it had them claimed under a new lease.

**Fix.** Each of the four goes on asking for 30 s (`RetryWindow`), if it cannot do without a node that gave no answer. That outlasts the 8 s after which a driver that stays cut off is replaced.
The last three wait only for nodes that ZooKeeper hears from, so a load still fails at once if too many nodes are down.
A driver keeps its place if it is cut off from only a part's two holders. So the fetch also has other nodes copy the part, and reads it from them.

**Test.** `SickNodeTest.aProgramsSaveOutlastsABriefCutFromEveryNode` and the two cases after it. `DurabilityTest.anUploadWaitsForAMemberThatDoesNotAnswerIfItCannotDoWithout` and the case after it.

**Cost.** A save or a load that cannot succeed, because the nodes that it needs do not answer, fails 30 s later.
