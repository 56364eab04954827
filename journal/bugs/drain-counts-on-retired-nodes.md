# After an older catalog was accepted, a drain could never finish

**How it showed.** Two nodes left a pool, a catalog from before that was restored, and the pool was started with `up --accept-catalog`. A later `drain` then always stopped with "data of table t cannot move", though all nodes were up.

**Found by.** A tester of the operator's tools.

**Cause.** The restored layouts still named the retired nodes. A layout of four copies therefore seemed to have enough members, and the drain would not give up a copy, although only three nodes were left to hold the table.

**Fix.** A drain also takes retired nodes out of the layouts of its pod. Other nodes get their places, or else the layout shrinks.

**Test.** `ResettlementTest.aDrainDoesNotCountOnARetiredNodeThatALayoutStillNames`.

**Cost.** None.
