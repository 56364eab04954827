# An append doubled a file of 0.3.0 that had grown and been renamed

**Found by:** testing of suspected losses.

**How it showed.** 0.3.0 loaded `log.json`. It grew, became `log-1.json` and was appended by that name, and its old row was there twice.

**Cause.** 0.3.0 kept only the paths and sizes of plain files, and an append compared only those.

**Fix.** An append asks for `--confirm-new` if a file that such a load listed in a new file's folder is gone, has another size, or was written after that load. The same goes for the partitions of earlier releases that no append has seen.

**Test.** `EarlierTablesTest`: `aFileOfVersion3ThatGrewAndWasRenamedIsNotAddedAgain` and `aDayOfVersion2IsNeitherDoubledNorRemovedThoughNoAppendHasSeenIt`. Both were seen to fail on the code of 0.4.0. In the first, the old row was there twice. The second stopped before its append of the renamed file, because a sync from another folder removed the day's row.

**Cost.** The table has no place to note the answer for such a file, so appends from that folder ask until it is synced or loaded again.
