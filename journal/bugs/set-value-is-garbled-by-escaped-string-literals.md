# A value from `--set` was garbled under `escapedStringLiterals`

**Found by** testing of the promises about access.

**How it showed.** With that setting on, the pattern `^P\d+$` matched no row, and the job exited with 0.

**Cause.** Values were always escaped with backslashes, which Spark does not undo under that setting.

**Fix.** `ParserSettings` follows the job's settings and the script's own `SET`. A value that needs an escape is refused wherever the setting may be on, and so is one in
double quotes under `doubleQuotedIdentifiers`. Pasting it unescaped was rejected, because a wrong guess about the setting would let it end its string.

**Test.** `GivenValuesTest.aStringIsRefusedWhereItWouldNotStayData`. It was seen to fail without the fix.

**Cost.** Such a script must `DECLARE` a variable with the value before it turns the setting on.
