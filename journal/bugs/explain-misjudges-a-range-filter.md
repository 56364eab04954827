# `explain` misjudged a range filter

**Found by** restoring the bounds of `LinkBytesTest`.

**How it showed.** A table of 80 chunks was in order of its ids. A filter that kept the first 45% of its rows was predicted to keep 25%.

**Cause.** The sample took every nth chunk. The chunks of unequal nodes differ much in size, so it had too many bytes from some parts of the table, and too few from others.

**Fix.** `ChunkSample` spreads the sample evenly over the table's bytes. Each chosen chunk's output is scaled to the bytes that it stands for. Each end of a range is then off by at most half of one such step.

**Cost.** Large chunks are chosen more often, so `explain` may fetch twice as much. A range that is narrower than a step can still be missed or overrated.

**Test.** `ChunkSampleTest`, and `LinkBytesTest.theKernelAgreesWithTheReportAndThePredictionOfABroadcastRange`. That is the case which first showed the bug, with the bounds of 0.3.0. It was not run again without the fix.
