# Open: `DataFrame.inputFiles()` is empty for a frame that reads files

**How it shows.** A script reads a folder of two CSV files and counts both rows. `inputFiles()` then gives an empty list, with no warning. Stock PySpark lists both files. A nightly ingest that archives or records the files that it has read does neither, and so reads them again the next night. One that skips its work when the list is empty does nothing, and is complete.

**Cause.** Spark collects the file relations of the optimised plan. By then `FileTables.substitute` in spark/src/main/scala/carpool/spark/app/FileTables.scala has replaced each with a `StoredTable`, which Spark does not know. Asking for the list also loads all the files as a table.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** `inputFiles()` gives an empty list. List the folder yourself.

**Test.** `known-bugs/run input-files-of-a-frame-is-empty` is expected to fail. [Its folder](../known-bugs/input-files-of-a-frame-is-empty/README.md) has the full description.
