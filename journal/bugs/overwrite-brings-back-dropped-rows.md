# An overwrite brought back rows that had been dropped

**How it showed.** A night's `INSERT OVERWRITE t SELECT DISTINCT * FROM t` restored a segment that `carpool drop` had removed meanwhile.

**Cause.** The commit checked only that the table had gained no segment.

**Fix.** `Overwrite` requires the very segments that the writer saw, and `TableSnapshots` those that the programs which it needs saw.
An overwrite of partitions is refused too if they have lost rows, unless its query reads nothing that is stored.

**Two holes in the first fix.** A program could copy the table, and then truncate, drop or rename it and put the copy in its place. Such a program is now
stopped at the step that would empty the table, so that nothing is lost. If that step destroys nothing (a drop of a table that is gone, or a rename as the
program's first write), the snapshot notes it, and the step that would fill the name again is refused. And an overwrite of partitions looked only at its
own night's table, although a program that it needs may have kept an earlier night's. It now looks at those too.

**Test.** `CatalogTest.anOverwriteNeitherBringsBackRowsNorATableThatWereDropped`,
`TableSnapshotsTest.aProgramCannotReplaceATableThatHasLostRowsWhichItsNightReads` and the three tests after it,
`SnapshotsTest.anOverwriteOfPartitionsDoesNotBringBackRowsThatOnlyANeededProgramStillRead`.

**Cost.** An overwrite that overlaps a drop fails and must be run again, even if it never read the table. So does a night's `TRUNCATE`, `DROP` or `RENAME`
of a table that has lost rows since the submission.
