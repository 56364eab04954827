# An append that spelt its partitions differently brought back dropped days

**Found by** testing of the operator's tools.

**How it showed.** With `--schema` in capitals, or with its folders nested in another order, an append added a dropped day. Every later drop and sync then failed.

**Cause.** Partitions are compared by their paths, and each load spelt those in its own way.

**Fix.** Folder columns take the table's names. An append is refused if it has the table's folders in another order, or other folders in which a drop could not be recognised.

**Test.** `OddFoldersTest.aDroppedDayStaysOutInAnySpelling`, which fails on 0.6.0.

**Cost.** A source that nests its folders otherwise must be rearranged. A table that already has both spellings must still be loaded anew.
