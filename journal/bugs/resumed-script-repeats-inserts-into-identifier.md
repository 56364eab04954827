# A resumed script repeated an `INSERT INTO IDENTIFIER(...)`

**Found by** testing of SQL scripts on a lake.

**How it showed.** A script failed after such an insert. Its retry ran the insert again, and exited with 0.

**Cause.** Spark's parser hides the insert in a function until the name is known. The script looked for known kinds of write, found none, and recorded no progress.

**Fix.** `StatementKinds` builds the hidden plan with a made-up name, and counts a statement as a write unless all its operators are on a list. A supposed query
after which writes are on record is not repeated. A record of 0.4.0 that may lag behind such an insert is not resumed.

Two siblings were found by reading the code. An overwrite with `TABLESAMPLE` or `TRANSFORM` no longer counts as deterministic. Without a metastore service, an
interrupted `DROP ... IF EXISTS` is no longer repeated, because the repeat would leave the files for the next table of that name.

**Test.** `ScriptResumeTest.aStatementThatComputesItsNamesRunsOnce`. `StatementKindsTest` has an example of each kind in Spark's grammar, and fails if a kind has none. Both were seen to fail without the fix.

**Cost.** Those interrupted statements now need `--skip` or `--repeat`.
