# A cached frame was computed again when a chunk of its table moved

**How it showed.** A notebook cached rows with random ids. After `carpool add`, with no write, the frame had other ids.

**Cause.** `Tables` told a table's versions apart by the whole `Table`, with the holders of its chunks, and `CacheRenewal` took a move for a write.

**Fix.** A version is now the table's id, columns, definition and segment ids. A snapshot may then be days old, so a stage is shipped with the holders
that were seen when the table was last looked up.

**Test.** `SnapshotsTest.aCachedFrameKeepsItsRowsWhenTheChunksOfItsTableMove`.

**Cost.** None.
