# A retry kept a stale program if a job that it needs had been run by itself

**How it showed.** A program saved the output of a query, and another job of its night failed. The query was edited, or its table got new rows, and it was run by itself. The night's retry kept the program, whose table held the earlier result.

**Found by.** A tester of the operator's tools.

**Cause.** A retry compares with the latest record of each needed job, which by then had the new text or rows.

**Fix.** A submission that runs a job and leaves out a complete program which needs it makes a retry's checks itself, and marks a stale program so that it is refused (`Journal.noteInProgramsLeftOut`).

**Test.** `ResubmissionTest.aProgramIsNotKeptIfAJobThatItNeeds…`.

**Cost.** A few more reads for such a submission.
