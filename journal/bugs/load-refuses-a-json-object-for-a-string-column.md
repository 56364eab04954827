# `load` refused valid JSON that had an object or an array in a column of strings

**How it showed.** With `--schema "payload STRING"`, the line `{"payload":{"a":1},"id":2}` was refused as malformed, or for its unknown key `a`. Spark keeps such a value's text.

**Found by.** A tester of other fixes to `load`.

**Cause.** `JsonRecords` did not step over such a value, and took its keys for the record's own.

**Fix.** It does now.

**Test.** `ExactLoadTest.anObjectOrAnArrayInAColumnOfStringsKeepsItsText`.

**Cost.** None.
