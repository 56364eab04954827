# A change of the pool by root left `pool.lock` and `pool.json` to root

**How it showed.** After `add` or `drain` as root, both files could belong to root. Daemons that run as the pool's own user cannot open such a lock, and so cannot keep `pool.json` up to date.

**Found by.** A review of the code.

**Cause.** The command made the lock, and replaced `pool.json` with a new file, as whoever ran it.

**Fix.** `pool.json` keeps its owner when it is replaced, and the lock is given to that owner. If an earlier build left the files to root, give them back with `chown`.

**Test.** `LineupTest.aChangeByRootLeavesThePoolsFilesToTheirOwner`, which runs only as root.

**Cost.** None.
