# A night that had waited past midnight was retried for another date

**Found by** reading the code, in the testing of the operator's tools.

**How it showed.** It was not seen on a pool. A night without a run id takes `${today}` before it waits for its turn, and its retry took the date of its submission, which comes after.

**Cause.** Only nights with a run id recorded their date.

**Fix.** A night without one records its date too, if that has passed when it is submitted.

**Test.** `RetriesTest.aNightThatWaitedPastMidnightIsRetriedForItsOwnDate`. It was seen to fail without the fix.

**Cost.** None.
