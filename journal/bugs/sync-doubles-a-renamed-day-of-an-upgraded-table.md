# A sync doubled a day whose folder was renamed

**Found by** the testing of upgrades.

**How it showed.** An earlier release had loaded a table, and upstream then renamed one day's folder. An append was refused, but a sync without `--delete` exited with 0, and the table had those rows under both days. So did a table of this release whose rows recur from day to day.

**Cause.** A sync knew moved rows only by their date or by sampled rows, which earlier releases did not keep in partitions. Only an append also compared the files' digests.

**Fix.** `SyncPlan` refuses a new file that has the content of a lost one, if the lost one's partition would stay. `--delete` moves the rows, and `--confirm-new` keeps both.

**Test.** `SyncTest.aRenamedDayIsKnownByItsFileAndIsAskedAboutOnce`. It was seen to fail without the fix.

**A bug of the fix.** The testing of that fix found that it refused every nightly sync of a snapshot that does not change, once upstream deletes old days. A file whose content the table already has for several dates now shows nothing.
So a renamed day among such equal days still counts as a new one: nothing tells it from the next snapshot. `SyncTest.aSnapshotThatIsTheSameEachDayIsNotTakenForARenamedDay` was seen to fail without this repair.
That repair first counted partitions and not dates. Its testing found that a renamed day was then doubled if two depots had equal files on it. `SyncTest.aRenamedDayIsKnownAlthoughItsDepotsHaveEqualFiles` was seen to fail that way.

**Cost.** A sync without `--delete` now asks, as an append does, if a new day's file equals that of a deleted day byte for byte.
