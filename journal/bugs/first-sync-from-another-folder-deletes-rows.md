# The first sync from another folder deleted the other folders' rows

**Found by:** testing of loads and tables.

**How it showed.** A table had `oslo/day=2026-03-01`. `load --sync scans rome`, which had the same day, ended with status 0 and removed Oslo's rows.

**Cause.** `SyncPlan` took a folder that the table had never had for a new version of its partitions.

**Fix.** Without `--delete`, a sync removes a file's rows only if `PATH` would name that file, in a folder that is certainly the source (`MissingFiles.foreignIn`). This also ends three siblings: a depot that had one file in common with another, a glob that left out a deleted file, and the files of releases before 0.3.0, whose places were not recorded.

**Test.** `SyncTest`: `aCorrectedDayComesFromAnotherFolderOnlyWithDelete`, `aFileInCommonDoesNotMakeAnotherFolderTheSource`, `theRowsOfADeletedFileThatThePathDoesNotNameStay` and `anotherHostsRowsAreReplacedOnlyIfItsFolderHasAFileInCommon`. All four were seen to fail on the code of 0.4.0: in each, the sync removed a row instead of being refused.

**Tried or rejected.** Taking the same path on another host for the source, as an append does, would let one machine's `/data/scans` delete another's rows. A sync therefore also wants the same host, the same inode or a file in common. An inode without its path proves nothing, because a new folder often gets that of a deleted one.

**Cost.** A correction from another folder needs `--delete`. So does a day that was rewritten as its source moved, and a source that has no old file left, if it was made anew and is read under another host name.
