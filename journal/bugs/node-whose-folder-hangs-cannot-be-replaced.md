# A node whose own folder hung could not be replaced

**Found by** the testing of the operator's tools.

**How it showed.** On a host with several nodes, one node's own folder hung. `replace` refused to take that node out, and `up` started none of the others.

**Cause.** [An earlier fix](up-waits-for-ever-on-a-hung-system-disk.md) had turned a hang of these commands into a refusal, which demanded an answer from every node's folder.

**Fix.** `LocalPool` leaves out a node whose folder has not answered for 30 s. It does not touch that folder again, and refuses to start only that node. `up` carries on without it, and says so.
`rotate-secret`, and a `restart` that includes the node, are still refused before they stop anything.

**Cost.** Each of these commands waits 30 s for each folder that hangs.

**Test.** `LocalPoolTest.aFolderThatHangsIsNamedInsteadOfAwaitedForEver`, which used to demand the refusal. `tools/disk-faults` no longer allows that refusal either. The script that showed the bug on a real pool now passes.
