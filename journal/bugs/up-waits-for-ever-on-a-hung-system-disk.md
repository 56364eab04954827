# `up` waited without a word on a system disk that hung

**Found by:** [trying each guard on faulty disks](../disk-faults.md).

**How it showed.** The watchdog had ended a node whose own folder hung. `up` then blocked as it read that folder's label.

**Cause.** Nothing bounded that read.

**Fix.** A command that starts nodes first gives each of their folders 30 s to answer (`HungFolders`). Otherwise it names the folder, and does not start that node.

**Test.** `LocalPoolTest.aFolderThatHangsIsNamedInsteadOfAwaitedForEver`. It was seen to fail without the fix.

**Cost.** At first that machine's other nodes [could not be started either](node-whose-folder-hangs-cannot-be-replaced.md).
