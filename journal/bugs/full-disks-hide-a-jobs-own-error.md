# Full disks hid a job's own error

**How it showed.** A job whose shuffle took two thirds of each disk raised an error in its last stage. Sometimes it was reported with that error, and sometimes only with "the disk is full". Its test had been loosened to accept any failure.

**Found by.** A developer, while restoring an assertion of `UnusedStagesTest`.

**Cause.** A task whose own code fails is tried on other nodes, which must fetch its rows. Where they had no room, those tries used up the task's 16, and only the last one's reason was reported.

**Fix.** The message now also gives the last error of the job's own code.

**Test.** `RerunsTest.theJobsOwnErrorIsReportedAlthoughItsRetriesFoundNoRoom`. `UnusedStagesTest` demands the job's own error again. Its load had been raised from 2 to 3 million rows; it passes with either, and now loads both in turn.

**Cost.** None.
