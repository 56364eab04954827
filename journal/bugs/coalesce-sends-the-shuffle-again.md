# A job that coalesced its partitions sent nine times its computed load

**How it showed.** On 40 nodes at r=4, a `GROUP BY` with `/*+ COALESCE(4) */` shuffled 52.2 MB for a computed load of 5.6.

**Cause.** Partitions were dealt to all nodes, whoever would read them. Each coalesced task then pulled its partitions again, uncoded and in whole shares.

**Fix.** Before a stage starts, `StageReaders` collects the stages that will read it, in all jobs, and the stages that those read with it. `Destinations` gives the partitions that one task reads the same owner, and shares are cut to match. An SQL plan's reads are foreseen (`PartitionsRead`), and a program's are known exactly. A wrong forecast could cost only bytes. The same job now shuffles 8.0 MB for a computed 7.7.

Coalesced tasks are few and long, so each would get [a speculative copy](stuck-task-of-a-small-stage-is-awaited-for-ever.md) after 20 s, which would fetch its rows again. Such a copy now also waits 2 s for each MB that it must fetch.

A cartesian product cannot send each row once unless one node does all the work. Its tasks now all run where its larger side is, and the computed load has one copy of the smaller side for each node that needs it. The same is counted where a program coalesces partitions that an earlier action has placed. Rows that merely come along in a share are not counted, so [that case needed a fix of its own](coalesce-after-an-action-fetches-shares-again.md).

**Test.** `SharesTest.coalescedPartitionsAreSentOnceAlthoughAnotherJobReadsThemOneByOne` and `aCartesianProductCopiesOnlyItsSmallerSideAndCountsThatInItsLoad`; `DestinationsTest`; `LongTaskTest.aTaskWithManyRowsIsCopiedOnlyOnceItIsTooSlowForThem`.

**Holes in the first fix.** Another job with exactly the same stage had its shares cut for the coalescing one, so it mapped everything again when it was rerun alone (`SharesTest.aJobThatRanBesideACoalescingOneReusesItsMapsWhenItIsRunAlone`). And what retries and speculative copies of a product's tasks fetched was added to the computed load; now only an input's first task counts (`whatARepeatedTaskOfAProductFetchesIsNoPartOfTheComputedLoad`). [A coalesced task that also reads a table](coalesce-of-a-table-and-a-shuffle-fetches-rows-again.md) still fetches its partitions again.

**Failed attempts.** None.

**Cost.** Few owners code less well than many: the load above rose from 5.6 to 7.7 MB. An SQL job that coalesces a shuffle, or takes its cartesian product, shares no stage with other jobs. Two programs that run at once still share an identical stage, and if one of them coalesces it, the other may map it again when it is rerun alone. A cache of up to 2,048 partitions has no merged shares. A stuck reducer of a small stage is noticed later if its rows are many, and one that is sound but slower than 0.5 MB/s still gets a copy.
