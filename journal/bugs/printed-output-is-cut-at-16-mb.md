# A program's printed output was cut at 16 MB

**How it showed.** `carpool run export.py > export.csv` exited with 0, and gave 83,886 of 100,000 lines. So did `_stdout` and the reference.

**Cause.** `Transcript` kept the output in memory, and dropped what did not fit.

**Fix.** `OutputSpool` keeps it in a temporary file, which is uploaded without taking heap. The digest of what was stored must be that of what was printed. The nodes take no upload much over 512 MB, so a program that prints more fails and says why. Two other losses are mended: what a jar's shutdown hook printed, and a script's last lines if its host took over 10 s to accept them.

**Test.** `StockProgramsTest.allThatAProgramPrintsIsKept`, `TranscriptTest`, and the shutdown hook of `ProgramsWorld.java`. The slow host has no test.

**Cost.** The output takes room on the disk of the driver's node while the program runs. A notebook server's output goes only to its log.
