# Keepers that had run without their disks replaced the catalog with an empty one

**How it showed.** The keepers were started several times while their disks were not mounted, as a service manager does. The nodes refused the empty catalog, as they should.
Then the first keeper got its disk back, followed the other two, and its catalog was replaced by their empty one.

**Cause.** Each start was an election, so the empty logs had the higher epochs. No client had made the pool's root in them, so they had no origin, and did not count as another catalog.

**Fix.** A keeper that loads a log with elections but no root moves it to `without-catalog`, and starts like any with an empty disk. A keeper that has a catalog takes one that
still runs on such a log for one that does not answer. Until it has served, it also asks each leader for its origin before it follows.

**Test.** `KeeperTest.electionsHeldWithoutTheDisksDoNotOutrankTheCatalog`.

**Cost.** A keeper that has its disk back waits until the others have been restarted.
