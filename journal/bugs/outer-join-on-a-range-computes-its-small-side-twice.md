# A join without equal keys computed the broadcast side that it keeps more than once

**How it showed.** A program made a full join on `>`, and the broadcast side had a random Python function. Of that side's 200 rows, the result had 209, with 155 distinct ids. `observe()` on that side counted each row two or three times, and an accumulator twice. Left, right, semi and anti joins that keep their broadcast side did likewise.

**Found by.** A tester who compared programs with stock Spark.

**Cause.** `NestedLoops` uses that side in up to three places, and counted on equal stages having equal ids. A stage with a function, an accumulator or an outside source may have no fingerprint. `StageCutter` joins equal exchanges that have a function, but one of the three was a broadcast and the others were shuffles, and `observe()` is not a function.

**Fix.** All three places read the same shuffle. `StageCutter` also joins equal exchanges that hold `observe()`.

**Test.** `BroadcastSideTest`.

**Cost.** An outer join of that kind has one more stage, which copies the broadcast side.
