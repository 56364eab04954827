# The retry of a detached night repeated a program, once each of its jobs had been run by itself

**How it showed.** A detached night had a program that appends, and a query that failed. Someone ran the program with `--again`, and then the query. The night's retry appended a third time.

**Found by.** A tester of [the fix for programs that were run anew](retry-repeats-a-program-that-another-night-ran-anew.md).

**Cause.** When the failed job's record was replaced, its night was marked as awaited only in programs whose last night it was.

**Fix.** It is marked among a program's earlier nights too, so the retry is refused.

**Test.** `ResubmissionTest.aDetachedNightsRetryIsRefusedOnceEachOfItsJobsHasRunByItself`.

**Cost.** None.
