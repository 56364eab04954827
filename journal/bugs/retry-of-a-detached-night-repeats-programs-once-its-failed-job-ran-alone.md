# The retry of a detached night repeated its programs once its failed job had been run by itself

**How it showed.** A detached night had a program that appends, and a query that failed. The query was mended and run by itself. The night was run again, and appended a second time.

**Found by.** A tester of the operator's tools.

**Cause.** Only an incomplete job makes a detached night one to retry, and the latest record of each job was complete.

**Fix.** A submission that replaces a failed or cancelled job marks the complete programs of that job's night which it leaves out as awaited, as they are in a night that is not detached (`Journal.noteInProgramsLeftOut`). A program that is still running at that moment is not marked.

**Test.** `ResubmissionTest.aDetachedNightIsStillRetried…`.

**Cost.** One more write for each such program.
