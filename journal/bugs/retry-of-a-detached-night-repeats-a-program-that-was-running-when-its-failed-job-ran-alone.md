# The retry of a detached night repeated a program that was still running when the failed job was run by itself

**How it showed.** A detached night's query failed, and was run by itself while the night's program was still running. The night's retry ran the program again, and its rows were appended twice.

**Found by.** A test of the fix for a detached night whose failed job was run by itself.

**Cause.** `Journal.noteInProgramsLeftOut` noted the night's failure only in its complete programs.

**Fix.** It notes it in the unfinished ones too.

**Test.** `ResubmissionTest.aDetachedNightIsStillRetriedIfItsFailedJobRanByItself…`.

**Cost.** None.
