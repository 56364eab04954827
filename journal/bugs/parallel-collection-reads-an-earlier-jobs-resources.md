# A parallel collection in a task read the resources of another job's jar

**Found by** the testing of this release's fixes.

**How it showed.** Two jars each read their own `rate.txt` inside `.par.foreach`. The second got the first one's rate.

**Cause.** Scala's `defaultTaskSupport` keeps the global pool of the first program that uses it.

**Fix.** Each program has its own (`OwnRegistries`).

**Test.** `TenantsTest`. Its line about a parallel collection was seen to be wrong without the fix.

**Cost.** None.
