# `load` took a half-written file whose name began with `_` and had a `=`

**Found by** testing of the operator's tools.

**How it showed.** `_scans-day=2026-03-02.csv` was loaded while it was open, although the guide tells writers to use such a name.

**Cause.** Spark's exception for partition folders such as `_col=1` was applied to files too.

**Fix.** `Listing.isHidden` makes the exception only for folders, and the check of links now calls it too.

**Test.** `OddFoldersTest.aDraftIsHiddenWhateverItsName`, which fails on 0.6.0.

**Cost.** None.
