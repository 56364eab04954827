# A killed overwrite lost a partition's old and new files

**How it showed.** A node was killed between moving a partition out and moving its successor in. The next night deleted both with the staging folder.

**Cause.** Old files were moved into the staging folder with no record of their place, and that folder was deleted unseen, also after a rename that threw.

**Fix.** A commit stores its renames first, and the next save undoes one that did not reach its end: see [saving-to-paths.md](../saving-to-paths.md). A staging folder of an earlier release that holds old files is kept.

**Holes in the first fix.**

- Only a save undid the killed one. Another job that read the folder and overwrote it, as a compaction does, first missed the partition and then deleted it for good. Now a program's read, `delete` or `rename` undoes it too, and `load` refuses the folder (`UnfinishedSaves`).
- An old file that could not be deleted kept the lock, and every later save failed. It is now left in `.carpool-replaced-…`.
- Whoever could write in a folder could plant a plan with `..` in it, and have the next save delete a file elsewhere. Such a plan is refused.

**Test.** `InterruptedSaveTest` kills each kind of save, and its recovery, at each step, and has a case for each hole. `ProgramWritesTest.aProgramThatReadsOrDeletesFindsNoHalfOfAnotherJobsKilledSave` and `HostileSourceTest.aFolderWithHalfOfASaveIsRefused` cover the readers.

**Cost.** A commit makes a few dozen more calls to the file system. A read lists each path once more, and looks for two locks in each folder above it. Another job's first save or read after such a kill waits 20 s.

The search for an unfinished save at first made `load` of a named pipe wait for ever, since it opened the pipe to list it. `ExactLoadTest.aPipeIsRefused` showed that.
