# `get` deleted the user's files whose names begin with `part-`

**How it showed.** `part-numbers.xlsx` was gone after a `get` to its folder, with status 0.

**Cause.** Any name that began with `part-` was taken for an earlier output, and on a Hadoop file system so was a whole subfolder.

**Fix.** Each `get` and `reference` lists its files in `.carpool-files` (`OutputList`), and the next deletes only those. Without a list only Carpool's exact names are replaced. Other files that look like parts are refused. [A later fix](get-replaces-hadoops-parts-in-an-unlisted-folder.md) also spares other tools' files that have those exact names.

**Test.** `OutputFolderTest` and `RemoteFolderTest`.

**Cost.** An output has one hidden file more. A folder with Spark's own part files must be cleared by hand once.
