# A report did not say that maps were given up, if their daemon had been restarted since

**How it showed.** A node evicted a failed job's stage, and its daemon was restarted. The rerun mapped again, and its report did not say why.

**Found by.** A reviewer, by reading the code.

**Cause.** `StageCache` remembered its evictions only in memory.

**Fix.** `EvictionLog` also keeps them in the node's file `stages.evicted`.

**Test.** `StageCacheTest.theNextDaemonTellsOfAnEvictionOnce`.

**Cost.** Each eviction writes that file, which has at most 4,096 lines. It is not synced, so a power loss may still lose a note.
