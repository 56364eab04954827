# A test of `${?}` hid a mapper's failure

**Found by** the testing of this release's fixes.

**How it showed.** `{ ./parse.sh || [ ${?} = 1 ]; } | cut -f1` completed with half of its lines after status 2.

**Cause.** [The fix for `$?`](guides-excuse-for-grep-hides-every-failure.md) knew only that spelling.

**Fix.** `${?}` and `PIPESTATUS` count too.

**Test.** `WatchedCommandTest`. It was seen to fail without the fix.

**Cost.** None beyond that fix's.
