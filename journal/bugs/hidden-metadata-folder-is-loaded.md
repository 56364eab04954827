# The files in a hidden `_metadata` folder were loaded as rows

**Found by:** testing of loads and tables.

**How it showed.** `2026-03-01/_metadata/manifest.json` became a row of the table.

**Cause.** Spark lists every name that starts with `_metadata` or `_common_metadata`, and the loader took Spark's list.

**Fix.** `ListedFileIndex` gives Spark only the files that `Listing` has found, before any partition is worked out.

**Test.** `ListedValuesTest.hiddenFoldersAreNotReadThoughSparkListsThem`. It was seen to fail on the code of 0.4.0, which loaded three rows instead of one.

**Cost.** None.
