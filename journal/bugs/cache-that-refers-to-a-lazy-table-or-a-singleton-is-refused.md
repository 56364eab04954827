# Open: A cache cannot be read on another node if it refers to a singleton that differs there

**How it shows.** A jar's cached objects refer to a `static final` object with a field that is not final and differs between processes, such as the time when it was loaded. Reading the cache on another node, as `coalesce` does, or in a new executor, fails and names that object. A Spark cluster gives that node a copy. If a node is lost, making its part of such a cache again gives other bytes, and that fails the job too.

**Found by.** A tester of [the fix for cached constants](cached-constant-of-another-class-becomes-a-copy.md), which had caused it.

**Cause.** The reader's own object has another state, and the cache has no copy of one that can change.

**What was fixed.** The members of a static array that is filled on first use were taken for constants, and failed in the same way. An array with nulls now has no constants, so its members are copied (`WholeObjectsTest.aMemberOfATableThatIsFilledOnUseIsCopied`). The cost is that `==` with such a member is false.

**What is left.** A copy would hold the singleton as it was when the row was cached, where Spark's holds it as it is when the row is read. Nothing tells the reader whether tasks have changed it since, so a copy could give a wrong answer without an error. That was the earlier bug, and it was worse.

**For users.** Make the singleton's fields final, or let the objects hold the values that they need of it.

**An attempt for 0.5.0.** The cache carried a copy of each singleton whose fields are all numbers or strings. That gave the right sum, 1,770, for a singleton with its time of loading. But once a task on each node had doubled its rate, the sum was 2,160 instead of 3,540, with no error. That task used reflection, so even a search of the jar for code that sets the field would not have found it. The change was not kept.

**Test.** `known-bugs/run cache-that-refers-to-a-lazy-table-or-a-singleton-is-refused` is expected to fail.
