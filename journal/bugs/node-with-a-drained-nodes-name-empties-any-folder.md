# A node that took a drained node's name emptied folders that were never the pool's

**Found by.** Testing of the operator's tools.

**How it showed.** After `drain small4`, `add small4 --data-dir DISK` deleted a user's `scratch/` on a disk that the pool had never used.

**Cause.** A retired node's folder is exempt from the check for a folder in use, because the first releases wrote no labels. The exemption compared the nodes' own folders, whichever folder was being checked, and on whichever machine.

**Fix.** It applies only to that very folder, on the same machine.

**Test.** `NodeFolderTest.onlyTheVeryFolderOfARetiredNodeMayHaveFilesAndNoLabel`.

**Cost.** None.
