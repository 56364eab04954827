# `--skip` of a corrected statement left a script with no way to resume

**Found by** the testing of nights and their retries.

**How it showed.** A statement failed after a write, and its author corrected it. The retry advised `--skip`, and with that option said that the confirmed statements had changed.

**Cause.** A skipped statement counts as confirmed, with the text that was interrupted.

**Fix.** The progress also has a digest of all the other statements. If those are unchanged, none can have moved, and the skipped one may have any text. Otherwise the error says to put its text back.

**Test.** `ScriptResumeTest.aSkippedStatementMayHaveBeenCorrectedButNotMoved`. It was seen to fail without the fix.

**Cost.** One more digest in a running script's record.
