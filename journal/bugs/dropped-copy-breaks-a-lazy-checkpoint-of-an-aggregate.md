# A dropped copy of files broke a notebook's lazy checkpoint of an aggregate

**Found by** testing of [the fix for cached frames](dropped-lake-cache-breaks-a-notebooks-cached-frame.md).

**Cause.** The checkpoint hands the stage before its shuffle to the driver at once, with the copy's chunks as its inputs. The nodes keep no dropped chunks for an idle server.

**Fix.** To its tasks such a chunk is a lost one, so [it is cut again](job-that-meets-a-lost-chunk-of-a-copy-fails.md). The action's lease keeps it until the action ends.

**Rejected.** Holding a lease until the checkpoint has run. An idle notebook would then keep all dropped data on the disks.

**Test.** `UnusedStagesTest.aNotebookReadsTheFilesOnceTheirCopiesHaveBeenDropped`.
