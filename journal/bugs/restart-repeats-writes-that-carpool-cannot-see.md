# A program that was not restartable was started again after writing to its own database

**How it showed.** A script inserted 100 rows with its own client, and its driver's node was killed. The pool started it again, and the job completed with 200 rows in the database.

**Cause.** `ProgramState.mayStart` took an empty list of writes for proof that nothing was written.

**Fix.** The program's process records that it has begun, in a transaction that only the current try can make, before any of the program's code runs. From then on only a restartable program is started again. Any other fails, and its map outputs are kept for a day for a rerun. A program that had not begun still moves, and a notebooks' server still restarts.

**Test.** `ResubmissionTest.aProgramWhoseCodeHasBegunIsNotStartedAgainThoughNoWriteWasSeen`, and in `ProgramsTest` the two tests that expect "was not started again". `carpool chaos` now counts the tries of such a program.

**Cost.** Availability. Without `--restartable`, a program fails if its driver is lost or hands over, if the pool is stopped, or if lost rows come out differently, even when it has written nothing. Its start takes one more transaction.

At first the beginning was recorded after Python's gateway had opened its port. `StrangerTest` then sometimes found that port with no script to know it by.
It is now recorded before.
