# A value from `--set` escaped when a dynamic statement named its variable

**Found by** the testing of [an earlier fix](set-value-escapes-through-a-bound-name-or-a-function.md).

**How it showed.** In a script that may run code, `DECLARE t = '${v}'; EXECUTE IMMEDIATE 'FROM IDENTIFIER(t)'` printed the file that the value named. A value also passed through `CACHE TABLE ... AS`.

**Cause.** `StringUses` looked for a variable's name only outside strings.

**Fix.** In a script that has an `EXECUTE IMMEDIATE`, it follows the name into strings too. It also follows cached tables.

**Test.** `GivenValuesTest.aStringIsRefusedWhereItWouldNotStayData`. It was seen to fail without the fix.

**Cost.** In such scripts, some more harmless values are refused.
