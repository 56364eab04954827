# A lost chunk of a copy of files failed every later job

**Found by** testing of the clients and connectors.

**How it showed.** Every copy of one chunk of the lake's cache rotted. Each later job that read that table failed with "no intact copy", although the lake's files were intact. So did a program whose hidden table had lost a chunk.

**Cause.** A copy was used whenever the catalog had it, and the catalog goes on naming holders that have discarded a chunk.

**Fix.** The driver drops the copy when a stage fails on one of its chunks (`LostCopies`). The next run loads the files again, and a notebook's next action reads them in place.

**A failed attempt** dropped it in the program's own process. The driver ends that process as soon as such a stage fails.

**What was left.** The action that met the loss still failed, [until a later fix](job-that-meets-a-lost-chunk-of-a-copy-fails.md). That takes the loss of all holders of a chunk, which is more than the one node that the promises cover. Asking every holder before each query was rejected, since it would cost a call for each chunk.

**Test.** `LakeCacheTest.aCopyThatHasLostAChunkIsFilledAgain` has the steps of the script that showed the bug. It was seen to fail without the fix.

**Cost.** A copy whose holders were only down is loaded again too.
