# A cache could not be merged if it referred to a singleton that differs between nodes

**How it shows.** A jar's cached objects refer to a `static final` object with a field that is not final and differs between processes, such as the time when it was loaded. Reading the cache on another node, as `coalesce` does, or in a new executor, fails and names that object. A Spark cluster gives that node a copy. If a node is lost, making its part of such a cache again gives other bytes, and that fails the job too.

**Found by.** A tester of [the fix for cached constants](cached-constant-of-another-class-becomes-a-copy.md), which had caused it.

**Cause.** The reader's own object has another state, and the cache has no copy of one that can change.

**What was fixed.** The members of a static array that is filled on first use were taken for constants, and failed in the same way. An array with nulls now has no constants, so its members are copied (`WholeObjectsTest.aMemberOfATableThatIsFilledOnUseIsCopied`). The cost is that `==` with such a member is false.

**Why the cache has no copy.** A copy would hold the singleton as it was when the row was cached, where Spark's holds it as it is when the row is read. Nothing tells the reader whether tasks have changed it since, so a copy could give a wrong answer without an error. That was the earlier bug, and it was worse.

**For users.** Make the singleton's fields final, or let the objects hold the values that they need of it.

**An attempt for 0.5.0.** The cache carried a copy of each singleton whose fields are all numbers or strings. That gave the right sum, 1,770, for a singleton with its time of loading. But once a task on each node had doubled its rate, the sum was 2,160 instead of 3,540, with no error. That task used reflection, so even a search of the jar for code that sets the field would not have found it. The change was not kept.

**Fix.** The reader asks the executors for the singleton as it is now (`RemoteConstants`), which is when Spark copies it. So a change by a task after the caching is not lost.
A cache's bytes must not name their writer, so the reader asks all executors. It takes the answer only if all those that have ever had the cached state agree.

**Only for tasks that merge partitions.** A copy is not `==` to the reader's own singleton. Spark runs an ordinary task where its block is, so `bill.rates == Rates.CURRENT` holds there. If Carpool gave a copy to a task that had merely been moved, a fault would change an answer.
Such a task still fails and names the object. One that reads several partitions, as after `coalesce`, gets copies in Spark too.

**Test.** `StockProgramsTest.aJarFailsRatherThanSplitAKeyOrCacheHalfAnObject` doubles the rate after the caching, and expects the doubled sum.

**Cost.** One call of every executor for each such task and state. A singleton of over 1 MiB is still refused.
