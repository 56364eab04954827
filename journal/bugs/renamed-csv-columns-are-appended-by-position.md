# With a schema that renamed every column, an append ignored the order of its header

**How it showed.** A table was loaded from a file with the header `a,b`, under the names `sender` and `receiver`. A file with the header `b,a` was appended with
the same `--schema`, and its values were swapped. Shards could do the same.

**Cause.** Headers were compared only within one process.

**Fix.** The table's history now says which column each heading went to (`FileConventions`). The loader compares new files with it, and so does the
transaction that commits an append or completes a sharded load. For a table of an earlier release, the loader reads the header of a file that it was loaded from,
if [that is still there](../append-and-sync.md#tables-of-earlier-releases).

**Test.** `LoadedFilesTest.anAppendKeepsEachHeadingWithItsColumn` and `ShardedLoadsTest.shardsAndAppendsMustAgreeOnHeadingsAndUnits`.

**Cost.** A table's record has one more field, and old records still read. Shards that disagree are refused only when the last of them is stored.
