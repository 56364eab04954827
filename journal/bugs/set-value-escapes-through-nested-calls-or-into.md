# A value from `--set` became SQL after a nested call, or through `INTO`

**Found by** the testing of [the fix for `TRANSFORM`](set-value-adds-to-a-transform-command.md).

**How it showed.** In a script that may run code, `IDENTIFIER(concat(lower(trim('')), '${v}'))` accepted a file's name as a table. After `EXECUTE IMMEDIATE 'SELECT ?' INTO city USING '${v}'`, a statement that was built from `city` ran whatever the value added.

**Cause.** `StringUses` found the string of an `IDENTIFIER` with a pattern that passed over only one level of brackets. It followed a value through `DECLARE` and `SET VAR`, but not through `INTO`.

**Fix.** It now passes over any number of brackets, and follows the variables after `INTO`.

**Test.** `GivenValuesTest.aStringIsRefusedWhereItWouldNotStayData`. It was seen to fail when `INTO` was not followed.

**Cost.** In those places a value may be only a name or numbers.
