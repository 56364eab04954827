# Tests that had become looser, and statements that had left the guides

A review of every change to the tests between 0.3.0 (24d70f09) and 0.4.0 (b43e1cb6) found eleven that had made a test looser. This is what became of each.

| | Test | How it was looser | Now |
|---|---|---|---|
| 1 | `SeveralDisksTest` | A job could run 3/2 of the maps, not 5/4, on another workload. No checked job met a restarting executor, and no disk failed under kept runs | 5/4 again, on both sizes of table, and both cases are tested. [See below](#1-failing-disks) |
| 2 | `ObjectStoreTest` | A killed overwrite had 12 partitions, not 30 | 44518c8a had fixed the system and restored the 30 before 0.4.0 |
| 3 | `WideSchedulerTest` | Replies were off, so it did not test the default plan | `WideDefaultPlanTest` has the same faults and assertions with no setting. [See below](#3-the-wide-scheduler) |
| 4 | `LinkBytesTest`, a broadcast | It allowed 1.5 MB more, and compared `explain` with the report instead of the kernel | A new case has both old assertions, on a larger broadcast. [See below](#4-a-broadcasts-bytes) |
| 5 | `LinkBytesTest`, fetched chunks | They had left P6's ratio, and only the table's size bounded them | They must be within 1.1 times a computed figure, `computed_chunk_bytes`. `carpool chaos` has both in its ratio again. The report still shows them apart |
| 6 | `SharesTest`, many partitions | Replies were off for the baseline | Replaced, with the old bounds. [See below](#6-many-partitions) |
| 7 | `AggregatesFromSamplesTest` | A count of probes left some out | Every probe is counted. [See below](#7-an-aggregates-probes) |
| 8 | `ResumedScriptTest` | CI never ran the fourth wave of statements | CI runs all four waves, each with one fault. All twelve pairs of fault and wave still need `-Dresume.all=true` |
| 9 | `RetryHistoriesTest` | A restartable program that was submitted alone could wipe its dependent's rows | The system was fixed, and the test forbids it again (10b645fb) |
| 10 | `LoadedFilesTest`, random appends | Any refusal was answered with `--confirm-new`, so a needless one passed | Its model says in which steps an append must be refused, and any other refusal fails. The seed and the steps are the same |
| 11 | `SplitJoinsTest` | It had 30 seeds, not 40 | It has 40 (3207406f) |

## Where the old test was not simply put back

### 1. Failing disks

The first limit was 5/4 of the maps that the test's first job ran. It is now 5/4 of the chunks' copies. That is the same number if the first job is undisturbed, and does not grow if that job speculates.
The first version was never committed, so its size of chunks is not known. One case on its 800,000 rows has the smallest size that `--chunk-size` takes, as it did then. Another has the rows in folders, which makes smaller chunks still.

The test still waits for a node's new executor before it asserts that an added folder gets files, because nothing promises that a job waits for one. Another job now runs before that wait, and its rows and maps are checked.
The system needed no change: in four runs on a busy host, no checked job ran more maps than its table has copies.

### 3. The wide scheduler

With replies on, the shuffle of the table is a request. It passes the old assertions, and the test then goes on through the reply.
We first asserted of the reply too that no dead node holds a partition, and that failed. It is meant to: a reply is addressed to its chunk's holder whichever nodes are up, so that a later attempt can reuse it.
The test instead has each of the reply's partitions delivered to a live holder of its chunk. `WideSchedulerTest` stays beside it, since a benchmark prints its figures.

### 4. A broadcast's bytes

With the old 400,000 rows, the kernel counted 1.34 times the report's bytes, where 1.25 is allowed. The rows now cross the link once instead of once for each executor, so the 1 MB or so of tasks, heartbeats and ZooKeeper,
which the report leaves out, had become over a quarter of them. The new case broadcasts 8 MB. Its slack is 2.0 MB, which is less than the old test had.

A first version of it failed the bound on `explain`. Part of that was [a bug, which is fixed](bugs/explain-predicts-too-little-for-a-multicast-broadcast.md). The rest was [another, in sampling a range filter](bugs/explain-misjudges-a-range-filter.md), which is fixed too.
That first version is back, beside a case that filters its rows evenly.

### 6. Many partitions

The old test fails, at 1.59 times the baseline's bytes. Its baseline sets no partitions, so it now gets a reply, while a job that asks for 200 files must shuffle whole rows.
The baseline therefore sets 10 partitions, and the bounds are the old 0.9 to 1.15. The default plan runs too, and the job with 200 partitions may put at most 1.2 times its bytes on the link, copies of the output included.

### 7. An aggregate's probes

The test sets the threshold for sampling to 0, which also turns on the rule for [neighbouring keys](neighbour-keys.md). That rule is meant to take two samples, so the old count of one is wrong there.
The old assertion now holds at a threshold of 1,000 rows, where that rule is off, as it is by default below 50 million. At 0 the test names all three probes.

## Statements that had left the guides

The guides of 0.4.0 were shortened, and lost these statements of 0.3.0. All are in the guides again. Each still held, and those marked * got a new test or assertion, because we found none.

| Statement | Test |
|---|---|
| `load` refuses a path where a killed save awaits its undoing | `HostileSourceTest.aFolderWithHalfOfASaveIsRefused` |
| A save does not undo another user's killed save | `PlantedCommitTest.anotherUsersPlanIsNotFollowed` |
| A path with no file replaces no table | `BadInputTest.aPathWithoutFilesDoesNotReplaceATable` |
| An option that the reader does not know is refused | `ExactLoadTest.aMisspeltOptionIsRefused` |
| Of two appends of the same files at once, one is refused* | `SafeAppendTest.ofTwoAppendsOfTheSameFilesAtOnceOneIsRefused` |
| Two shards that have the same file are refused | `ShardedLoadsTest.shardsThatShareAFileAreNotCommitted` |
| A job that takes 10 minutes to plan fails* | `PlanningTimeTest`, which gives the timer a shorter limit and runs no night |
| What a streaming script leaves running is killed | `StreamTest.aDaemonThatAScriptLeavesBehindIsEndedAndHoldsUpNothing` |
| So is what a program leaves when it ends well* | `ProgramWritesTest.aRerunJoinsARunningProgramAndItsWholeProcessTreeDiesWithItsDaemon` |
| A streaming job never takes the map outputs of one with another name* | `StreamTest.aJobNeverTakesTheMapOutputsOfOneWithAnotherName` |
| Another pool's folder is never emptied | `WrongCatalogTest.aNodeRefusesTheFolderOfAnotherPoolOrNode` |
| A pool file must name racks for all nodes or for none | `RacksTest.racksThatCannotBeTrueAreRefused`, on the reader that `init` and `up` share |
| `doctor` works while ZooKeeper is down* | `PoolLifeTest.withoutAQuorumStatusAnswersAndCommandsSayThatThePoolIsUnavailable` |
| The token of `connect` is worthless once the command ends | `GrpcEntranceTest.anotherEntrancesTokenIsRefusedBeforeAnythingIsDialled` |

[docs/guarantees.md](../docs/guarantees.md) also has again the exceptions that only [promises.md](promises.md) had kept: those about slow nodes, drivers that give up, the wait for a core, a lost pod,
map outputs that are not synced, the computed load of products and coalesces, and a program's number of parts.
