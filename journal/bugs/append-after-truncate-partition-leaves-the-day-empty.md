# An append after `TRUNCATE ... PARTITION` left that day empty

**Found by** testing of the core.

**How it showed.** After a day was truncated, `load --append` of its folder exited with 0 and added nothing. The guide says that `TRUNCATE` makes a table forget its files.

**Cause.** The statement was an overwrite with no rows, and an overwrite inherits the files of the rows that it replaces.

**Fix.** It inherits none.

**Test.** `TableChangesTest.anAppendFillsATruncatedPartitionAgainButNotBesideItsCorrection`. It was seen to fail without the fix.

**Cost.** `TRUNCATE ... PARTITION` and then `INSERT` no longer stands for an overwrite. The next append of the day's old files is refused, by the rules for rows that a program has saved. If the new rows were read from other files and none equals an old one, it adds the old files, as it does after a `TRUNCATE` of the whole table. `INSERT OVERWRITE` is unchanged.
