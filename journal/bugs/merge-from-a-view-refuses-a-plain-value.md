# A script that merged from a view refused a plain value from `--set`

**Found by** the testing of [the fix that follows values through views](set-value-escapes-through-a-bound-name-or-a-function.md), which caused it.

**How it showed.** A view filtered on `'${since}'`, and `MERGE INTO parcels USING updates` read it. A value with a space was refused.

**Cause.** `StringUses` took whatever follows `USING` for the command of a `TRANSFORM`.

**Fix.** A name there is no command.

**Test.** `GivenValuesTest.aStringThatStaysDataMayBeAnything`. It was seen to fail without the fix.

**Cost.** None.
