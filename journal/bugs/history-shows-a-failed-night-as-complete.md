# `history` showed a failed night as complete

**How it showed.** While nights were being submitted, the oldest of 100 were listed as complete with 0 of 1 jobs.

**Cause.** A night was forgotten between the reading of the list and of its jobs, and a night with no failed job counted as complete.

**Fix.** A night is complete only if all its jobs are found. One that has been forgotten meanwhile is left out of `history`, and `report` says so.

**Test.** `PastNightsTest`, and `HistoryTest` for the check that a night is still kept.

**Cost.** None.
