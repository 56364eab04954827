# A program's output was committed with copies that had been lost

**How it showed.** A program appended to a table, and worked on for 20 s. Meanwhile one of the two nodes that held a file of its output came back with an old disk.
The pool healed, the other node was cut off, and the program completed. `get` then found no intact copy. Had that node lost its disk, the output of a complete job would have been gone.

**Found by.** `carpool chaos --seed 60611 --python`.

**Cause.** Each write of a program becomes files of its output at once, but the output is committed only when the program ends, which may be hours later.
Nothing repairs a file before its commit, and the commit listed the holders as they were at the write. [Loads had the same bug](load-confirms-chunks-that-no-node-has.md).
[So had SQL and streaming jobs](job-completes-with-copies-that-were-lost.md).

**Fix.** `OutputRepair` has the holders confirm their copies, and makes up those that are lost, whenever the driver sees a node leave or return, and once more before the commit.
If a file has no copy left, the program does not complete. That counts as a fault, so only a restartable one is started again.

**Not chosen.** Confirming only before the commit would lose the output of a long program whose holders fail hours apart. Listing each write in the journal would let the
ordinary repair see it, but needs a new kind of record.

**Test.** `ProgramWritesTest.whatARunningProgramHasWrittenOutlivesBothOfItsFirstHolders`.

**Cost.** A program that has written takes a lease and one round of calls at its end, and the same whenever a node of its pod leaves or returns.
A copy that vanishes under a running daemon was noticed only at those times, [at first](running-programs-output-is-not-mended-after-disk-damage.md).
With a keeper paused, programs took 24 and 33 s to end instead of 2. In a pool of two racks, one that ends while a whole rack is down fails after a minute, although its writes stand.
