# A blank combiner or reducer dropped every line

**How it showed.** `--combiner "$COMBINER"` with the variable unset gave a complete job with empty parts.

**Cause.** The empty command was run by a shell, which wrote nothing and exited with 0.

**Fix.** `StreamSpec` takes a blank combiner or reducer for none, from the command line and from night files.

**Test.** `StreamTest.shippedScriptsPrevailOverTheSystemsCommandsAndABlankCommandIsNone`.

**Cost.** None.
