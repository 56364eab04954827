# An index of over 128 slices lost rows for good once a filtered job read it

**Found by** testing of indexes, kept runs and adopted results.

**How it showed.** A table of 130 days had an index of 129 slices. After a window over all days but the first, the next job on the whole table had 272,400 of 273,300 rows, and so had every later one.

**Cause.** A filtered job's chunks are widened to whole kept slices. With over 128 slices the small ones are then shuffled again, which here was all of them.
With nothing reused, `KeptStage.fresh` shuffled only the job's own chunks, while `KeptPartitions.layout` numbered the inputs by the widened ones. Each slice got other chunks' rows under its own name.

**Fix.** `fresh` takes its short cut only if the chunks are the stage's own. Three [checks](../checked-runs.md) now stand where runs are named, written and reused.
`DataGeneration` is 4 and a run's file has another form of name, so nothing that 0.6.0 kept is read. A node deletes those files when it starts.

**Test.** `WrongRunsTest.aFilteredJobThatJoinsAllSlicesLosesNoDay` and `anIndexThatLacksRowsIsGivenUpBeforeItIsRead`.
The planted bug `slice-gets-the-inputs-of-another` undoes the fix, and the first test then fails by the new check. `run-lacks-rows` and `rows-of-an-index-are-not-counted` try the other two.

**Cost.** The first night after the upgrade is a cold one. The checks' own cost is in [checked-runs.md](../checked-runs.md#cost).
