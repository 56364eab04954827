# An SQL or streaming job was marked complete with copies that had been lost

**How it showed.** A job had stored its first part on two nodes, and worked on at the others. One of those nodes lost the file while its daemon ran, and the job completed with one copy.
If both had lost it, `run` exited with 0 and `get` found no intact copy.

**Found by.** A tester, who compared the commit with [that of a program](programs-output-is-committed-with-lost-copies.md).

**Cause.** `OutputCommitter` counted a copy for as long as its node had answered every ping. A node mends only the files of outputs that have been committed.

**Fix.** The holders are asked for their parts before the commit, and every 30 s while the last stage runs. A lost copy is made anew on another node, and a part that has none left is written again.
The copies of a node that fails eleven such questions in a row count as lost.

**Tests.** In `OutputCommitterTest`: `aCopyThatALiveNodeHasLost…`, `aPartThatBothLiveHoldersHaveLost…`, `aLongStageReplaces…` and `aHolderThatCannotConfirm…`.

**Cost.** One call to each holder before the commit, and one every 30 s. A holder that was paused a moment before the commit now delays the job until it is excluded.
The holders do not read the files for this, so flipped bits are known only once the scrub has found them.
