# Files on HDFS, and Delta Lake's data files, were confirmed before they were on disk

**How it showed.** A data node synced none of the blocks of a save or of a `get`, and no executor synced a file that Delta Lake's tasks had written. A power cut could have lost confirmed rows after the old ones were deleted.

**Cause.** HDFS syncs a block only if its writer or the data node's settings ask for it. The sync of local files covered only Carpool's own commit, and the program's own process.

**Fix.** `SyncOnClose` makes every HDFS stream of a program, and of its tasks, ask for `SYNC_BLOCK`. In tasks it also syncs each local Hadoop file and its folders when the file is closed or renamed.
`get` gives that flag itself. An `hsync` before the close was rejected, because it covers only the last block.

**Test.** `TablesTest.everyBlockThatAProgramOrItsTasksOrAGetWritesToHdfsIsSynced` counts a data node's syncs. `TableChangesTest.programsWriteDeltaTablesSideBySideAndDoNotReadDeletedRows` records the executors'. No power was cut.

**Cost.** One sync for each block, file and folder. Executors change three of Hadoop's classes before the first task of a program.
