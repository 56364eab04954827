# After one failed retry, a complete program ran again over later rows

**Found by** the testing of this release's fixes.

**How it showed.** A restartable program completed. An edited version failed on an import, and somebody appended 500 rows to its table. The next retry ran the program again, and those rows were gone.

**Cause.** `RetryRules` forgot the complete run as soon as another try was queued.

**Fix.** The complete run is remembered. If its successor ends before it writes, the next retry is refused until it has `--forget-writes`.

**Test.** `RunIdTest.aRetryThatEndsBeforeItWritesDoesNotForgetTheCompleteRun`. It was seen to fail without the fix.

**Cost.** That retry is refused even if nobody has written, because the pool no longer knows how the complete run left its tables.
