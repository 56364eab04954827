# Open: A recent backup of every keeper's folder passes for the present catalog

**How it shows.** Every keeper's folder is restored from a backup that lacks only the last few seconds, or only a drop. `up` succeeds with the older catalog.

**Cause.** Only the nodes' stamps show that a catalog has gone back in time, and a node raises its stamp after a change has been confirmed.

**State.** Open. The stamps were the first attempt, and they catch every older backup. To catch these too, something outside all the keepers would have to record each write before it is confirmed. That has not been tried.

**For users.** Don't restore keepers' folders from a backup. A keeper that has lost its disk copies the catalog from the others.

**Test.** `known-bugs/run recent-backup-of-the-catalog-passes-for-the-present` is expected to fail.
