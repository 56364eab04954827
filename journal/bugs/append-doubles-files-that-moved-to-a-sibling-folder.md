# An append doubled files that had moved to a sibling folder and changed

**Found by:** a check of the changed tests.

**How it showed.** The table had `exports/in/monday.csv`. The file moved to `exports/all`, with a change in every row, and an append of that folder added it again. A log that was rotated into another folder was added again too.

**Cause.** A plain file that had gone from a folder neither above nor below the source was compared only by its sampled rows. One that had other content there was not compared at all.

**Fix.** An append is refused once any plain file of the table has gone or changed, in whichever folder this machine can see. Partitions already had that rule for files that have gone. While the earlier files are in place, late files and other depots need no option.

**Test.** `SafeAppendTest`: `aFileThatWasRenamedAndChangedInEveryRowIsRefusedHoweverItIsNamed` and `aLogThatWasRotatedIntoAnotherFolderIsRefused`. `lateFilesAndOtherDepotsNeedNoOption` guards the other side. The failure was seen without the fix.

**Tried or rejected.** Refusing only for folders with one parent would be another guess. A delivery that was cleared away looks exactly like one that was moved and rewritten.

**Cost.** After earlier deliveries are cleared away, the next append needs `--confirm-new`.
