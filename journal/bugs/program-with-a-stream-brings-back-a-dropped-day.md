# A program with a stream brought back a dropped day

**Found by:** testing of the fixes to programs.

**How it showed.** A program read a table, a day was dropped, and after a stream the program overwrote partitions with the rows that it had read.

**Cause.** [An earlier fix](waiting-stream-has-old-tables-and-a-new-checkpoint.md) gave such a program the latest tables, and also a notebook's exemption from the check for dropped rows.

**Fix.** It keeps that check, against its night's version of the table.

**Test.** `StreamChecksTest.aProgramThatHasStreamedStillCannotBringBackADroppedDay`.

**Cost.** None.
