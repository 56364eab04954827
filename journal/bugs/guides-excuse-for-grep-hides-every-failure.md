# The guide's way to excuse a `grep` hid every failing status

**Found by** the testing of this release's fixes.

**How it showed.** The mapper `{ ./parse.sh || [ $? = 1 ]; } | cut -f1` completed with half of its lines, although `parse.sh` had ended with status 2.

**Cause.** The test rejected that status with its own status 1, which `WatchedCommand` took for an answer. It did the same for `false`.

**Fix.** `false` is never excused, and a test is not excused in a command that reads `$?`.

**Test.** `WatchedCommandTest`. It was seen to fail without the fix.

**Cost.** Such a command now fails if a group that feeds a pipe ends with a harmless test that says no. Add `|| true` to that test.
