# A leftover `accept-catalog` file on a read-only disk made every `up` fail

**How it showed.** By reading. `up --accept-catalog` is killed and leaves its permission in a node's folder, and that disk then turns read-only. Each later `up` failed as it tried to delete the file, and started no node.

**Found by.** A reviewer, by reading the code.

**Cause.** One node's failure was taken for the command's.

**Fix.** That node stays down, since it would join any catalog, and `up` says why. The others start.

**Test.** `LocalPoolTest.aPermissionThatCannotBeTakenBackKeepsOnlyItsOwnNodeDown`.

**Cost.** None.
