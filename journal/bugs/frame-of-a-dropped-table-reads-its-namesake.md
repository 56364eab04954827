# A frame of a dropped table read a new table of the same name

**How it showed.** After `DROP` and `CREATE`, or a swap by two renames, an older frame silently gave the rows of the newcomer.

**Cause.** A frame followed its table by name and columns.

**Fix.** A table has an id, which the catalog gives it. Writes, renames, `saveAsTable` in overwrite mode and loading it again keep the id. `CREATE`
and `REPLACE` give a new one. A frame follows only its own id.

**Test.** `TableChangesTest.aWriteChangesTheTableThatItNamedAsSparkWould`, and `CatalogTest`.

**Cost.** The table's record has a new field. An older record takes its name for its id. A frame no longer outlives `CREATE OR REPLACE`.
