# Saved files were confirmed before they were on disk

**How it showed.** After a save to a local path had returned, and its old files were gone, the new ones were in the page cache alone.

**Cause.** Hadoop's local file system never syncs, and the commit did not either.

**Fix.** `LocalSync` syncs the files before the first rename, and the changed folders before the old files are deleted. A program's own calls of Hadoop are synced before they are confirmed too.

**Test.** `LocalSavesTest.filesAndFoldersAreSyncedBeforeAWriteIsConfirmed` records the syncs. No power was cut.

**Cost.** One sync for each file, checksum file and folder of a local save.
