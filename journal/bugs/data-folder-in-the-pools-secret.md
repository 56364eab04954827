# `disks --add` took the secret folder of the pool for a data folder

**Found by:** testing of the operator's tools.

**How it showed.** `secret/` was accepted, although replacing the secret moves and deletes that folder.

**Cause.** A data folder was compared only with the folders of the nodes.

**Fix.** `DataDirRules` refuses any path in a folder that the pool keeps for itself, also in `add` and in the file that describes the pool.

**Test.** `DataDirsTest.foldersThatCannotWorkAreRefused`. The failure was seen without the fix. So was that of `aLinkDoesNotLeadIntoThePoolsSecret`.

**Cost.** None.
