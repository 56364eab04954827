# An append through a glob lost the folders' columns, and added every day again

**How it showed.** With `'scans/*=*'` or `'legs/*/*.csv'`, `day` was null or missing, and each append added all earlier days again.

**Cause.** `Listing` looked for `key=value` in the pattern's text, not in the folders that it matched. Files without folder columns got no stamps.

**Fix.** `Listing` goes by the files that it finds, also below plain folders. It refuses a `key=value` folder that would give no column. Files in such folders have stamps even
if the user asks for no columns. An append is refused if its files have no value for one of the table's partition columns.

**Tests.** `LoadedFilesTest.onlyNewFilesAreAppendedHoweverTheyAreNamed`, `foldersGiveTheirColumnsThroughGlobsAndPlainFolders`, `filesAreAppendedOnceThoughTheirFoldersGiveNoColumns` and `jsonThatLacksThePartitionColumnIsRefused`.

**Cost.** Such sources now give more columns, so a table that an earlier release loaded without them should be loaded again. The source is listed once more.
