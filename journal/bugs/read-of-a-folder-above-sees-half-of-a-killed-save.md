# A read of a folder far above a killed save saw half of it

**How it showed.** A save to `lake/a/out` was killed in its commit. A read of `lake`, or of `*/a/out`, then lacked the partitions that had been moved aside.

**Cause.** A reader looked for unfinished commits only above its path and directly in it, and for a glob only up to the first wildcard.

**Fix.** `UnfinishedSaves` also walks the folders below the path, and those that a glob matches. A program undoes what it finds, and `load` refuses.

**Test.** `InterruptedSaveTest.soDoesAReaderOfAFolderOrAGlobFarAbove`.

**Cost.** A read lists each of its folders once more, on one thread. [Other tools](other-tools-see-half-of-a-killed-save.md) can still see half of the save.
