# A script's retry brought back a partition that its user had dropped

**Found by** reading the limits that earlier fixes had recorded. No release had it.

**How it showed.** An append to an external table was interrupted, and its user dropped the partition. The next retry registered it again, even though that retry was refused.

**Cause.** `InterruptedWrite.settle` took the statement's files in an unregistered folder as proof that the partition had never been registered. An external table keeps a dropped partition's files.

**Fix.** It registers partitions only in a managed table, where a drop deletes the files. In an external one the two cases cannot be told apart, since a call to the metastore may take effect without an answer. So `--skip` fails there, and gives the `ALTER TABLE` that keeps the rows.

**Test.** `UnregisteredFilesTest.aRetryDoesNotBringBackAPartitionThatWasDroppedFromAnExternalTable`. It was seen to fail without the fix.

**Cost.** Skipping such an append to an external table takes one more command for each partition.
