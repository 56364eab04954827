# `load` took half of a line for a row if it could not see the file's writer

**Found by** a review of [the fix for paused writers](half-written-line-is-loaded.md).

**How it showed.** A writer that ran as another user, or in another container or machine, paused in the middle of a line. `load` stored that half as a row, as Spark would.

**Cause.** `load` found writers only among the processes that it may inspect.

**Fix.** For CSV or text without a last line break, `LocalWriters` asks for a read lease. The kernel grants one only if nobody has the file open for writing, in whatever container. So a closed file loads with no option, and an open one is refused.
The kernel cannot answer for NFS or FUSE, and tells only root about another user's file. `WholeFiles` then wants a `_SUCCESS` file or [a promise](../trusted-sources.md).

**A trap.** A writer that opens the file during the lease sends its holder `SIGIO`, which ends a JVM. The loader first chooses `SIGURG` instead, which is ignored.

**Limit.** Once a writer has died, its file is closed, and nothing tells it from one that was saved without a last line break.

**Test.** `TrustedSourceTest.halfALineIsRefusedAlthoughItsWriterIsNotListed` and `halfALineNeedsEvidenceWhereTheKernelCannotTell`.
