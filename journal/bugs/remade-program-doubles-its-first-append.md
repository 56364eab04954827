# A program that ran again for its lost output doubled an append that had created its table

**Found by** the testing of suspected losses.

**How it showed.** A restartable program appended 1,000 rows to a table that did not exist yet. Its output was lost with two nodes, the pool ran it again, and the table had 2,000 rows.

**Cause.** The pool refused to remake a program that had appended, but the log of writes calls a first append a create. It does not tell an append to a path from a save to a new one either.

**Fix.** [A remade output is not delivered](remade-program-overwrites-rows-added-since.md), so the kind of a write no longer matters.

**Test.** `LostOutputTest.aProgramsOutputIsMadeAgainWithoutRepeatingItsWrites` appends to a new table. It was seen to fail, with other segments in the tables, when the program ran again with its writes.

**Cost.** None beyond that fix's. The output of a program that has appended to a table can now be made again.
