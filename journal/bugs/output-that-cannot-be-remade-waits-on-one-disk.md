# An output that could not be made again waited on one disk while any job ran

**Found by.** Testing of the operator's tools.

**How it showed.** An SQL job completed, and its table was replaced. While a sleeping program ran, a node was lost. After 70 s on an idle link, 7 of 16 files still had one copy, and the next lost node took the output.

**Cause.** `RepairPace` gave 4% of the link to every output that had a recorded plan, on the grounds that its job could make it again.

**Fix.** No last copy is paced, whatever it belongs to. `Replicator` repairs all of them before any spare copy, and breaks off a long pass over spare copies when another node is lost.
A node that refills a disk fetches the files with the fewest holders first.

**Rejected.** Pacing only the outputs that could be made again now. A table can change a minute later.

**Test.** `DurabilityTest.whileAJobRunsOnANarrowLinkNoLastCopyWaitsForItsRepair`. `whileAJobRunsOnANarrowLinkSpareCopiesWaitForTheirRepair` holds what is left of the pacing.

**Cost.** After a node is lost, the repair of its outputs competes with the night for the link, as it did in 0.3.0.
