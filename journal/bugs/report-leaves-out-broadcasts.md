# The report left out most of a broadcast join's bytes

**How it showed.** On six nodes a broadcast join put 22.8 MB on the link, and the report said 2.8.

**Cause.** The broadcast's stage was metered only as far as the driver. Spark's own broadcast then took the rows to every executor, unseen.

**Fix.** A stage is charged each broadcast's compressed size once for every executor across the link that has run one of its tasks (`BroadcastCost`). That covers joins of every kind and programs' own broadcasts. No code makes these bytes fewer, so they are in the measured, computed and uncoded figures alike.

**Test.** `LinkBytesTest.theKernelAgreesWithTheReportOfABroadcastJoin`.

**Cost.** Jobs that broadcast report more bytes and a smaller gain than before. The figure is worked out and not metered, so it misses a fetch that is repeated, and counts a value that a task never opens.
