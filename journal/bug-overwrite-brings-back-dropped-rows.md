# An overwrite brought back rows that had been dropped

**How it showed.** A night's `INSERT OVERWRITE t SELECT DISTINCT * FROM t` restored a segment that `carpool drop` had removed meanwhile.

**Cause.** The commit checked only that the table had gained no segment.

**Fix.** `Overwrite` requires the very segments that the writer saw, and `TableSnapshots` those that the programs which it needs saw. An overwrite
without rows brings none back, and is allowed.
An overwrite of partitions is refused too if they have lost rows, unless its query reads nothing that is stored.

**Test.** `CatalogTest.anOverwriteNeitherBringsBackRowsNorATableThatWereDropped`,
`TableSnapshotsTest.aProgramCannotReplaceATableThatHasLostRowsWhichItsNightReads`.

**Cost.** An overwrite that overlaps a drop fails and must be run again, even if it never read the table.
