# `input_file_name()` named a file for rows that came from none

**How it showed.** A union of a file's rows and of other rows was coalesced, and the other rows got the name of that file.

**Found by.** A tester who used the pool as a client would.

**Cause.** The thread's file name was cleared only at the start of an input.

**Fix.** It is cleared at the end of each scan too, as in Spark.

**Test.** `files.py` in `StockProgramsTest`.

**Cost.** None that was seen.
