# A running program's output was not mended when a disk lost a file

**How it showed.** A long program had saved some rows. One disk lost its copy of that part while its daemon ran, and much later the other did. The program ran to its end and then failed with "its output could not be kept on two nodes".

**Found by.** A tester, who emptied one node's folder of blobs at a time.

**Cause.** `OutputRepair` asked the holders only when a node left or returned.

**Fix.** It also asks them every 10 s, and makes up the copies if one lacks any.

**Test.** `ProgramWritesTest.whatARunningProgramHasWrittenOutlivesBothOfItsFirstHolders`.

**Cost.** One call to each holder every 10 s, once a program has written. No blob is read.
