# A stream that had waited had old tables and a new checkpoint

**Found by:** testing of suspected losses and wrong answers.

**How it showed.** A stream appended the ids that a table lacked. Another run took a file between the night's submission and the job's start, and the night's run then added 50 ids again.

**Cause.** A night's jobs read the tables as they were at its submission, but a stream reads its checkpoint when it starts.

**Fix.** Once a program has started a stream it sees the latest tables, as a notebook does and as on Spark. So do the frames that it made earlier.

**Rejected.** Failing every append to a table that others have changed since it was read would also fail jobs that Spark completes. So a batch program that keeps its own watermark outside the pool still reads its night's tables.

**Test.** `StreamChecksTest.aStreamSeesTheRowsThatAnotherRunHasAddedSinceItsSubmission`.

**Cost.** None.
