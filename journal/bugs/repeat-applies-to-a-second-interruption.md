# A scheduler's retry applied `--repeat` to a second interruption

**Found by** reading the code.

**How it showed.** It was not shown on a pool. If the repeated statement was interrupted after its commit, a retry of the same command ran it once more, although nobody had looked at its target.

**Cause.** A verdict named only the statement.

**Fix.** `ScriptProgress` counts the repeats, and a verdict for an earlier interruption is refused. The second is named as in `--repeat billing=7.2`.

**Test.** `ScriptRetryTest.aRepeatDoesNotApplyToALaterInterruption`. It was seen to fail without the fix.

**Cost.** A job's record has one more field. A record of 0.4.0 counts as having had no repeat.
