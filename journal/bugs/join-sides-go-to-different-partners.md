# At r=2 the two sides of a join went to different partners, so one side was sent again

**How it showed.** A join of two mirrored tables on eight nodes sent 34.2 MB at r=2, for a computed load of 11.8. With a table of three copies on one side it sent twice its load.

**Cause.** At r=2 only one partner of each pair receives, and `MapperChoice` chose it by the parity of the stage's priority, which differs between a join's sides. A table that is not mirrored sent half its partitions to the other partner.

**Fix.** Stages that a task reads together, in any job, share one `JoinedStages`. Where only one partner receives, it is the first that is live, for all of them. A joined stage whose partners cannot both listen sends all of a pair's partitions to that partner too, which also covers two such stages whose shares differ in size. A node that was away when the first side was dealt gets nothing of the second. One that is lost between the two still has its partitions fetched again, as after any failure. The two joins now send 1.01 times their load.

**Test.** `SharesTest.theSidesOfAJoinGoToTheSamePartners`. `OwnersTest` runs such stages under simulated faults.

**Failed attempts.** None.

**Cost.** On a pod with pairs, a join is reduced by half of the nodes unless both sides reach both partners, as mirrored tables at r=4 and uncoded stages do. All such joins use the same half. A table that is not mirrored then codes less well.
