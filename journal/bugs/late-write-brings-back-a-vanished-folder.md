# A late write brought back a data folder that had vanished

**Found by** `SeveralDisksTest`, which failed once on a busy host.

**How it showed.** A data folder was moved away during a job. The node dropped it, but `doctor` then said that it worked and would be used again.

**Cause.** A write that was under way must have created the missing parents of its file. `DiskProbe` took the new folder for one that the operator had replaced.

**Fix.** A running node takes another folder in the place of one that it knew only if that has none of Carpool's subfolders.

**Test.** `StoreFoldersTest.aVanishedFolderIsNotTakenBackBecauseALateWriteHasMadeItAgain`.

**Cost.** Such a folder must be emptied before it is used again.
