# A pipeline fails if its `grep` is behind a function or a variable, and matches nothing

**Found by** the testing of this release's fixes.

**How it showed.** `errors() { grep ERROR; }; errors | cut -f1` failed on a chunk without a match. It passed in 0.4.0.

**Cause.** [Status 1 is excused](mapper-that-dies-in-a-pipeline-loses-lines.md) only for a program that the pipeline names. Any other command with that status may be a script that has died.

**Fix.** None, because no reading of the text can tell the two apart in general, and a wrong guess loses lines. The error, the guide and the changelog give the form that works: `{ COMMAND || [ $? = 1 ]; }`.

**Test.** `WatchedCommandTest.aSoundCommandGivesItsOwnLinesAndStatus` has that form.

**Cost.** Such a pipeline must be edited for this release.
