# Partition folders from pandas or Arrow lost their accents

**Found by:** testing of loads and tables.

**How it showed.** `city=Malm%C3%B6` loaded as `MalmÃ¶`, and `promo=20%deal` as `20Þal`.

**Cause.** Spark makes a character of each `%XX`, whereas Arrow escapes the bytes of UTF-8.

**Fix.** `FolderNames` decodes escapes above `%7F` as UTF-8, for `load` and `drop`, and refuses those that are not. `ListedFileIndex` shows Spark the decoded names. An append or a sync is refused if the table has a partition under the old spelling, since it would get that partition twice.

**Test.** `ListedValuesTest.escapesInFoldersAreUtf8` and `EarlierTablesTest.aPartitionThatVersion4MisspeltIsNotAddedAgain`. Both were seen to fail on the code of 0.4.0. The first got `MalmÃ¶` for `Malmö`, and in the second the sync added the row again.

**Cost.** Tables with misspelt partitions must be loaded again.
