# After a program of a retry, a script computed another day through a default, dynamic SQL or `range`

**Found by** reading the code, for [the fix that gives such a script the real clock](retried-script-misses-the-rows-of-the-program-it-needs.md).

**How it showed.** A program completed in a retry after midnight. Three scripts that needed it read `current_date()` in those ways, and completed with the new date.

**Cause.** `RunDate` looked at the statement's own text and its analysed plan, which no longer show those uses.

**Fix.** It also reads the arguments of `range`, the text that `EXECUTE IMMEDIATE` will run, and the text from which a constant date was made.

**Test.** `ScriptResumeTest.onALaterDateTheClockIsNotReadThroughRangeDynamicSqlOrADefault`. It was seen to fail without the fix.

**Cost.** Dynamic SQL that only stamps its rows is refused there too.

**Limit.** [Some uses are still missed](script-after-a-retried-program-has-a-later-time.md).
