# A cached frame could not be read after nodes were replaced

**How it showed.** A notebook cached a frame, and the nodes were then replaced one at a time. Each action on the frame waited 90 s and failed with
"no node that can read row-0 of table t is up", naming nodes that had retired.

**Found by.** A tester of the operator's tools.

**Cause.** A stage looks up the holders of its chunks once, when it starts. A program keeps its stages, and their lost outputs were made again
with those holders, however many drains or repairs had moved the chunks since.

**Fix.** When none of an input's nodes is available, or a task finds no copy of a file, the driver asks the catalog again (`MovedFiles`). It places the input
on the holders that it finds, and tells later tasks of them, and of the holders of the jobs' own files.

**Test.** `SnapshotsTest.aCachedFrameIsReadAfterTheHoldersOfItsChunksAreDrained`.

**Cost.** A stage reads the catalog every 5 s while one of its inputs has no available node.
