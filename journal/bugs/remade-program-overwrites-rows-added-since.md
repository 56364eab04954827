# A program that ran again for its lost output deleted rows that were added since

**Found by** the testing of the whole pool under faults.

**How it showed.** A restartable program overwrote a table and completed. Rows were appended, and two nodes went down with its output. The pool ran the program again, and the appended rows were gone.

**Cause.** The run that remade an output was an ordinary run, with all its writes. `Recomputation.obstacle` tried to list the cases in which that does harm, and missed this one and [two](remade-program-doubles-its-first-append.md) [others](output-of-a-partition-overwrite-is-not-remade.md).

**Fix.** That run delivers nothing now. It is the replay that `carpool reference` already had (`Launch.asReplayOf`), on the pod: it sees each table as the first run did, and skips every write that Carpool can see.
A script that has written is not remade, [nor is a program that has written outside the pool's tables](remade-program-deletes-and-does-not-write-again.md). A program that wrote nothing runs as usual, and `ProgramTry` refuses any write that it tries this time.
The remade output keeps the id of the first try. It used to get a new one, so that a later retry took the program's saved rows for replaced, and its dependents' input for changed.

**Test.** `LostOutputTest.aProgramsOutputIsMadeAgainWithoutRepeatingItsWrites`. It was seen to fail, with other segments in the tables, when the program ran again with its writes.

**Not chosen.** Comparing each written table with its state after the first run would have covered tables, but not paths or databases.

**Cost.** The lost output of such a script or program now fails its night. So does that of a program which read rows that it then removed, or that others have removed.
