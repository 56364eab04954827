# `--sync --delete` with `modifiedAfter` deleted days that the source still had

**Found by** testing of the operator's tools.

**How it showed.** A nightly sync with that option removed every older day, and exited with 0.

**Cause.** Spark applies the filter before the sync sees the files, so their partitions counted as gone. The guard looked only at the path.

**Fix.** With any filter on files, `--delete` is refused if it would remove rows whose file is still there, or a partition whose files the filter hides.

**Test.** `OddFoldersTest.deleteRemovesNothingThatAFilterHides`, which fails on 0.6.0.

**Cost.** Such a sync lists the folders of the partitions that it would remove.
