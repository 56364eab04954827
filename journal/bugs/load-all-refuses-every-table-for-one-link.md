# `load --all` refused every table because of one link

**Found by** a run of Spark's SQL tests, which loads its tables with `--all`.

**How it showed.** One folder was a symbolic link out of the source, and no table was loaded, although a table that is refused should not stop the others.

**Cause.** Each table's load looked for links in the whole source.

**Fix.** It looks only in that table's folder. A folder that is itself a link out of the source is still refused, and links between the tables' folders are still followed.
A folder whose name no table can have, such as `old-vans`, stopped all tables too, and is now refused by itself.

**Test.** `TablesTest.allFoldersAreLoadedAppendedAndSyncedEachByItself`. It was seen to fail without either fix.

**Cost.** None.
