# An append passed over a file that it had never had

**How it showed.** Two depots exported `day=2026-03-01/scans.csv` with the same size and time. The append of the second said that the table had had it.

**Cause.** A file's stamp was a hash of its partition values, its last name, its size and its time. It left out the content, the root and any plain folders.

**Fix.** A stamp is now a hash of the file's path from the partition folders down, and of its content (`LoadedFiles`). The table's `LoadHistory` notes in which roots it has seen
each file, with the size, time, inode and ctime that it had there, so that an unchanged file is not read again. A local root is the same one if its path is, and either its host's name or its inode.
`EarlierLoads` knows the files of earlier releases by their old stamps, and compares a look-alike with the original where that is still there.

**Tests.** `LoadedFilesTest.filesWithOneNameSizeAndTimeAreToldApart`, `theFilesOfAnEarlierReleaseAreNotLoadedAgain` and `inRandomSequencesEachFileIsAppendedOnce`.

**Cost.** Each new file in a partition folder is read once more, for its digest, and each old one takes two status calls. A table's record has a new field, with three more numbers a file.
