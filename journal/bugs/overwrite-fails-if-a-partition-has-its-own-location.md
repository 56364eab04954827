# An overwrite failed if an old partition had its own location

**Found by** testing of suspected losses.

**How it showed.** `INSERT OVERWRITE` of the whole table failed with "requirement failed", and changed nothing.

**Cause.** Spark asks the commit to delete the old partition's folder, and a staged commit reaches only what lies below the table's.

**Fix.** `StagedCommitProtocol` deletes such a folder after the commit, as a recorded write. It deletes only the files that were there at the start. A location that holds the
whole table is refused before any task runs.

**Test.** `MetastoreTest.anOverwriteRemovesAPartitionThatHasALocationOfItsOwn`. It was seen to fail without the fix.

**Cost.** A reader may see the old partition beside the new rows for a moment.
