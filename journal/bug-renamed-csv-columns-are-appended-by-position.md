# Open: With a schema that renames every column, an append ignores the order of its header

**How it shows.** A table is loaded from a file with the header `a,b`, under the names `sender` and `receiver`. A file with the header `b,a` is appended with the same `--schema`, and its values are swapped.

**Cause.** Headers are compared within one load, but the table does not remember the header of its earlier files.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** With a `--schema` that renames every column, an appended CSV file or a shard is read by position. Keep the columns in one order.

**Test.** `known-bugs/run renamed-csv-columns-are-appended-by-position` is expected to fail. [Its folder](../known-bugs/renamed-csv-columns-are-appended-by-position/README.md) has the full description.
