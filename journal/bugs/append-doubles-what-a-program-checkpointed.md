# Open: An append doubles the rows that a program saved through a checkpoint

**Found by** the testing of [the fix for files that a program has saved](append-doubles-files-that-a-program-saved.md).

**How it shows.** A program reads a folder, checkpoints the frame, and saves it as a table. `load --append` of that folder adds the rows again. The same holds for rows that pass through an RDD, pandas or another table.

**Cause.** A save records only the folders that its own query reads.

**State.** Open. There has been no time to try a fix. A save could record every folder that its program has read so far, at the price of more refusals.

**Test.** `known-bugs/run append-doubles-what-a-program-checkpointed` is expected to fail.
