# A brief cut as a program started made it wait, and moved the driver

**How it showed.** A program's node could not reach the others for 7 s, just as its process started. The job then waited for all other programs on that node to end, after which the driver gave up its seat.

**Found by.** A tester of the fix for [saves](save-fails-if-its-node-is-briefly-cut-off.md).

**Cause.** The process asked the holders of its shipped files only once, and took their silence for a fault of its node.

**Fix.** It fetches them as it does its rows, with `StoreClient.downloadForJob`.

**Test.** `SickNodeTest.aBriefCutAsAProgramFetchesItsFilesDoesNotMoveIt`.

**Cost.** A program whose node stays cut off from the holders moves up to 30 s later.
