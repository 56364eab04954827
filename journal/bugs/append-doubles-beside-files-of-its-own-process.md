# An append doubled rows beside the unregistered files of its own process, or of 0.4.0

**Found by** reading the limits that earlier fixes had recorded.

**How it showed.** The metastore failed between an append's commit and the registration of its partition. The program caught the error and appended again, as a notebook's user would, and the table had each row twice. So it did if release 0.4.0 had left the files.

**Cause.** `UnregisteredFiles` knew only the marks of tries that had ended.

**Fix.** It also counts the files of any running try, and in a managed table any file at all. Those may belong to an append that is about to register them, so it waits 20 s for that before it refuses.

**Test.** `UnregisteredFilesTest.norDoesTheProcessThatLeftThemAndAManagedTableNeedsNoMarks`. It was seen to fail without the fix.

**Cost.** Some appends that Spark allows need an `ALTER TABLE ... ADD PARTITION` first: one beside files that were saved by path into a managed table, and one to an external partition that a job which still runs has written, and that was then dropped. Of two appends to one new partition, the second fails if the first takes over 20 s to register it.

[A later fix](append-to-an-external-table-registers-unmarked-files.md) covers files without a mark in an external table.
