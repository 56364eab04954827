# A killed overwrite lost a partition's old and new files

**How it showed.** A node was killed between moving a partition out and moving its successor in. The next night deleted both with the staging folder.

**Cause.** Old files were moved into the staging folder with no record of their place, and that folder was deleted unseen, also after a rename that threw.

**Fix.** A commit stores its renames first, and the next save undoes one that did not reach its end: see [saving-to-paths.md](saving-to-paths.md). A staging folder of an earlier release that holds old files is kept.

**Test.** `InterruptedSaveTest` kills each kind of save, and its recovery, at each step.

**Cost.** A commit makes a few dozen more calls to the file system. Another job's first save after such a kill waits 20 s.
