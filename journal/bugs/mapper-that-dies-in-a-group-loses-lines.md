# A mapper that died in a group with `read`, `grep` or `test` lost lines

**Found by** the testing of this release's fixes.

**How it showed.** In `{ read header; ./parse.py; } | cut -f1`, `parse.py` exited with 1 half way. The job completed with half its lines.

**Cause.** The fix for [mapper-that-dies-in-a-pipeline-loses-lines](mapper-that-dies-in-a-pipeline-loses-lines.md) excused a group's status 1 if any of its commands may answer with 1.

**Fix.** Such an answer leaves a mark, which the group's next command removes. Status 1 is excused only while the mark is there.

**Test.** `WatchedCommandTest.aFailureThatTheShellWouldHideIsFound`. It was seen to fail without the fix.

**Cost.** The shell looks at one file before each command of such a group.
