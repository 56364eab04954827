# A Delta table on a disk that the machines did not share was scattered over them

**How it showed.** In a pool of several machines, a save in Delta Lake's format to a local path succeeded. Its log was on one machine, and its data files on whichever had run their tasks, so nobody could read it.

**Cause.** Only Carpool's own commit asked whether the nodes share the folder.

**Fix.** Before a sink's commit creates a local file through Hadoop, `LocalSaves.checkCommitFile` asks the same, once for each folder.

**Test.** `LocalSavesTest.soIsASinksCommitThere`. The whole path was run by hand on four nodes with a disk each.

**Cost.** Such a save is refused, but only after its tasks have run. Their files stay behind, and no log names them.
