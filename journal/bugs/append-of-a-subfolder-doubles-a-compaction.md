# An append that named only a compacted file doubled its rows

**Found by:** testing of the fixes to loading.

**How it showed.** The files of `2026/01` were compacted into `2026/january.csv`, and an append of that file added their rows again.

**Cause.** Outside partition folders, an append looked for lost files only in the folders that it was given.

**Fix.** A file that has gone from a folder above or below a new file's now refuses the append. [So does one that has gone from any other folder](append-doubles-files-that-moved-to-a-sibling-folder.md).

**Test.** `SafeAppendTest.aCompactionIntoAnotherPlainFolderIsRefused`. The failure was seen without the fix.

**Cost.** An append to a table without partitions lists the table's earlier folders, and reads its new files once more if any old one has gone.
