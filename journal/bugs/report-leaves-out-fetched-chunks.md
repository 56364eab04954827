# The report left out the chunks that tasks fetched, and `explain` left out broadcasts

**How it showed.** A coalesce of a table, or a job in a pod that does not store its table, sent whole chunks across the link, and the report showed none of them. `explain` showed a broadcast's way to the driver, but not its copy for each executor.

**Found by.** A developer, while fixing the bytes of a coalesce.

**Cause.** A task asks its daemon for a chunk that the node lacks. The daemon answered with the bytes that this took, and the task dropped the answer. `explain` listed only stages, and a broadcast is none.

**Fix.** A task's result names the chunks that it fetched, whether or not it succeeded. All of those bytes are *shuffled*. The computed load has each chunk once for each input that needs it, and only if it was really fetched by a node that is not its holder. So a retry, a speculative copy or the repair of a damaged chunk shows as excess. `explain` has a line for each broadcast.

[The guide](../../docs/operating.md#reading-a-report) names what is still left out. For 48 jobs on 15 nodes the kernel counted 56 to 68 MB more than the report, whether 0.9 or 1.7 GB were shuffled.

**Test.** `LinkBytesTest.theKernelAgreesWithTheReportOfATaskThatFetchesChunks` and `theKernelAgreesWithTheReportOfABroadcastJoin`.

**Cost.** None on the link. Jobs that fetch chunks report more bytes than before, and a smaller gain.
