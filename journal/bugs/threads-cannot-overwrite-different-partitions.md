# A program's threads could not overwrite different partitions of one table

**How it showed.** Five threads each overwrote their own partition. Four failed, saying that others had added rows.

**Found by.** A tester who used the pool as a client would.

**Cause.** One segment held all the partitions. The first overwrite put the rows that it spared in a new segment, which the others took for added rows.

**Fix.** A program's overwrites of one table's partitions take turns to commit, though their queries run together. One whose old rows have only been moved by another works out again what it replaces. Overwrites of the same partition still conflict.

**What it does not cover.** Two programs that rewrite the same segment at once still conflict, and the later one fails.

**Test.** `racing_writes.py` in `TableChangesTest`.

**Cost.** Such an overwrite counts its old rows twice more, and rewrites the spared rows in its turn.
