# `down` missed a pool's link and its dashboard's door if `run/` was lost

**How it showed.** By reading. With `run/` deleted, `down` found the daemons among the host's processes, but not the idle process that keeps a `--link` open, nor the dashboard's door. Other commands took the pool to have no link, and could not reach it.

**Found by.** A reviewer, by reading the code.

**Cause.** Only daemons could be recognised without a record.

**Fix.** The link's process has a mark in its environment, and the door is known by its main class. Both must also run in the pool's folder. A link that an earlier release opened has no mark.

**Test.** `LocalPoolTest.theLinksAnchorAndDoormanAreFoundWithoutTheirRecords`.

**Cost.** If a pool has had a link and has none open, a command reads the list of processes once.
