# A table of many chunks could not be read

**How it showed.** A table of some 280,000 chunks loaded, but every job that shuffled it failed after its maps with "an answer of 26572376 bytes is too long".

**Cause.** A reducer asked its daemon for the places of all its pieces in one call, and a message has at most 16 MiB. A `FetchBundles` likewise named every input, and would have
met the limit at about 500,000.

**Fix.** Both come in pages of 20,000 inputs. The reader still checks the sum of all its pieces against the partition's checksum, so a page that is missed cannot go unnoticed.
The planner's limit of 250,000 chunks for a stage is gone. What bounds a stage now is the heaps of the driver and the daemons, which the planner reports.

**Tests.** `ShuffleWorkerTest.aPartitionOfManyInputsIsLocatedInAnswersThatDoNotGrowWithTheStage` and `LargeStageTest.aNewOwnerIsToldOfEveryInputInRequestsThatDoNotGrowWithTheStage`.
The second takes any size with `-Dcarpool.large.inputs`. `LargeStageTest.aStageOfTheLargestPlannedTableFitsEveryMessageAndTheDriversPlannedHeap` coordinates the 1.26 million inputs of 60 TB in 28 appends
against nodes that agree to everything, and `AttemptTest.theChecksumsOfTheLargestPlannedStageReachTheNextDriver` journals their checksums. No real daemon has been run at that size.

**Cost.** Two messages have a new field. A fetch of several pages reserves its disk space page by page, so one that does not fit may keep the pages that did until the stage is dropped.
