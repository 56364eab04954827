# `get` deleted another tool's parts from a folder that it never wrote

**How it showed.** A folder had `part-00007` from a Hadoop job, and `get` of a streaming job deleted it. Any `get` deleted a `part-00007.parquet` that another tool had written.

**Cause.** Without [its hidden list](get-deletes-users-files-named-part.md), `get` took files with exactly its own names for an earlier output.

**Fix.** Without the list, a Parquet part is replaced only if its footer names Carpool as its writer (`OutputList.mayBeAnotherTools`). Nothing in a text part
tells who wrote it, so `get` refuses the folder and changes nothing. A file that arrives while such a folder is being replaced is kept, whatever its name.

**Test.** `withoutAListAPartThatAnotherToolMayHaveWrittenIsRefused`, in `OutputFolderTest` and `RemoteFolderTest`.

**Cost.** A folder into which an earlier release fetched a streaming job must be emptied by hand once.
