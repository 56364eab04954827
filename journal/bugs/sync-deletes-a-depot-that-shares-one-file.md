# A sync deleted another depot's rows if the two had one equal file

**Found by:** testing of the fixes to loading.

**How it showed.** Oslo and Rome had the same file for a holiday. Oslo was loaded and its folder deleted, and a sync of Rome then removed Oslo's rows.

**Cause.** A vacated folder with one file in common with the source was taken for the place from which that had moved.

**Fix.** Rows from another path are removed only with `--delete`, whatever files the two have in common.

**Test.** `SyncTest.aFileInCommonDoesNotMakeAnotherFolderTheSource`. The failure was seen without the fix.

**Cost.** After a source has moved, a day that was rewritten before any load saw it in the new place needs `--delete`.
