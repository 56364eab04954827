# A `Future` in a task read the resources of another job's jar

**Found by** the testing of clients and connectors.

**How it showed.** Two jars each read their own `rate.txt` on `ExecutionContext.global`. The second got the first one's rate.

**Cause.** A thread of that pool keeps the class loader of the program that caused its start.

**Fix.** Each program has its own global pool (`OwnRegistries`). [Parallel collections](parallel-collection-reads-an-earlier-jobs-resources.md) use it too.

**Test.** `TenantsTest`. It was seen to fail without the fix.

**Cost.** Programs that use it at the same time have more threads between them.
