# `disks --remove` accepted a folder that worked again

**Found by:** a review of the fixes to the operator's tools.

**How it showed.** A folder that had failed and recovered could be removed while the node was still testing it. It may have had the last copy of a file.

**Cause.** The command asked only whether the folder was in use.

**Fix.** It removes only a folder that fails or hangs at that moment.

**Test.** `DiskChangeTest.aFolderThatWorksAgainIsNotRemovedWhileItWaitsToBeUsed`. The failure was seen without the fix.

**Cost.** A disk that fails only now and then must be unmounted before it is removed.
