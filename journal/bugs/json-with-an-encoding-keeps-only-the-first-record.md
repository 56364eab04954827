# With an encoding, a JSON load kept only the first record of a file or line

**How it showed.** Three records in UTF-16, loaded with `encoding` and `multiLine`, gave one row.

**Cause.** The check for text after a record was skipped if there was an encoding, or a mode other than `FAILFAST`.

**Fix.** The check is now part of `JsonRecords`, which is given the same parser as Spark's reader, in every encoding and mode.

**Test.** `ExactLoadTest.noJsonRecordIsLostInAnyEncodingOrMode`.

**Cost.** A line with text after its record is refused even with `DROPMALFORMED`. Checking the encoding takes a quick pass.
