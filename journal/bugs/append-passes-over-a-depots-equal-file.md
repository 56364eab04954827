# An append passed over a depot's file if another depot had an equal one

**Found by:** testing of the fixes to loading.

**How it showed.** `oslo/day=2/vans.json` and `rome/day=2/vans.json` happened to be equal. Rome's append said "nothing to append", and its row was missing.

**Cause.** Any file in a partition with a known name and content counted as a copy.

**Fix.** `MissingFiles.doubtfulCopies` takes a folder for a copy only if it has given the table no file of its own, and has all the table's files that the other folder still has. Otherwise the append is refused, and names `--again` and `--confirm-new`.
A file that `--again` adds from a second folder now gets a stamp of its own. Before, a sync of the first folder removed its rows as a repetition.

**Limit.** A new depot that has all of another's files, byte for byte, cannot be told from a copy. Nor can it be told from a moved source if the other's folder is gone and no name has had two contents.

**Test.** `SafeAppendTest.aDepotsEqualFileIsNotPassedOver` and `aSyncKeepsTheRowsOfAnotherDepotsEqualFile`. `LoadedFilesTest.inRandomSequencesEachFileIsAppendedOnce` demands the refusal too. Each test that is named here was seen to fail without the fix.

**Cost.** A partial copy of a source needs `--confirm-new` once.
