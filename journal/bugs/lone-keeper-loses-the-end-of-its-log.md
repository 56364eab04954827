# A lone keeper whose log had lost its end served without the latest writes

**How it showed.** In a pool of one node, the newest log was cut between two records while the pool was down. After `up` the last table was gone, and nothing said so.

**Cause.** A log that has lost its end looks like a shorter log. Among several keepers the others know better, but a lone one has nobody to ask.

**Fix.** After each sync of its log, a lone keeper notes the last zxid in `end-of-log`, before it confirms anything. If a replay ends before that, the node stops and deletes nothing. Its message says how to go on without the lost writes, since no other copy of them exists.

**Test.** `KeeperTest.aLoneKeeperWhoseLogHasLostItsEndDoesNotServeUnasked`.

**What was tried or rejected.** At first the note was not synced, so a power loss could leave it behind. `PowerLossTest` objected.

**Cost.** A second sync for each commit of a lone keeper. Pools of two nodes or more pay nothing.
