# On a congested link a broadcast was cut off every 4 s and begun again

**How it showed.** On eight nodes that shared 12 Mbit/s, a broadcast that needed 34 s had not ended after 400.

**Cause.** Our timeout for Spark's block transfers is 4 s, so that a paused executor is soon given up. Spark counts a connection as quiet until a whole message has come, and a piece of a broadcast is 4 MiB.

**Fix.** `SignsOfLife`, at the head of each client's pipeline, resets that clock whenever a byte arrives. It covers programs' broadcasts and large task code too.

**What was tried or rejected.** Smaller pieces would only lower the speed at which it happens.

**Test.** `TransportGuardTest.anAnswerThatTricklesInIsAwaitedAndOneThatStopsIsNot`.

**Cost.** None.
