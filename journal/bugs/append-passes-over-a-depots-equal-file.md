# An append passed over a depot's file if another depot had an equal one

**Found by:** testing of the fixes to loading.

**How it showed.** `oslo/day=2/vans.json` and `rome/day=2/vans.json` happened to be equal. Rome's append said "nothing to append", and its row was missing.

**Cause.** Any file in a partition with a known name and content counted as a copy.

**Fix.** The append is refused, and names `--again` and `--confirm-new`.
A file that `--again` adds from a second folder now gets a stamp of its own. Before, a sync of the first folder removed its rows as a repetition.

**Tried.** At first a folder that had all of the other's files still counted as a copy. That [lost rows too](depot-whose-files-all-equal-anothers-is-taken-for-a-copy.md).

**Test.** `SafeAppendTest.aDepotsEqualFileIsNotPassedOver` and `aSyncKeepsTheRowsOfAnotherDepotsEqualFile`. `LoadedFilesTest.inRandomSequencesEachFileIsAppendedOnce` demands the refusal too. Each test that is named here was seen to fail without the fix.

**Cost.** A copy of a source needs `--confirm-new` once.
