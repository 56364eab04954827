# A notebook's query kept failing after the nodes were back

**How it showed.** A finished stage lost an output while all holders of its input were down, so a query failed. Once they were back, every query that had to fetch that output still failed in the same way.

**Found by.** A developer, while looking for hangs and needless failures.

**Cause.** A shuffle kept its first failure for good, but a program keeps a shuffle that has once been ready.

**Fix.** After a stage is ready, a failure to make an output again fails only those who wait for it. The next reader starts afresh, and must get the same rows. A stage with side effects, a cancelled one, and one that gave other rows stay failed.

**Test.** `LateLossTest`.

**Cost.** None.
