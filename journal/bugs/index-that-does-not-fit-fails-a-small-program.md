# An index that did not fit on the disks failed a small program

**Found by** testing of indexes on tight disks.

**How it showed.** A program whose own shuffle had 1 MB completed. Once an index of all 26 columns had been asked for, the same program began to build it, filled every disk and failed.

**Cause.** Only an SQL job goes back to its own shuffle when an index is refused for its size. A program's stages are never sized, and its query has no second plan.

**Fix.** `ProgramIndexes` offers a query an index only if three times what is still to be built fits in the room that the tables leave. The size is that of the chunks, times the share of the index's columns.

**Test.** `ProgramIndexesTest.aQueryBuildsNoIndexThatTheDisksCannotHold`, and the planted bug `program-builds-an-index-that-cannot-fit`.

**Cost.** A pass over the catalog's chunks for each query that is offered an unfinished index. On tight disks a program does without an index that might just have fitted.

**Limits.** It is an estimate. An index that passes it, or an SQL job's check, and then meets a full disk still fails its job.
