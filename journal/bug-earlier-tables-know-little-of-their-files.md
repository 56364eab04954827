# Open: A table that an earlier release loaded knows little of its files

**How it shows.** An earlier release loaded a day and dropped it with `drop --before`. The first append of the whole source after the upgrade brings it back.
A file of that release which is rewritten with its size and time kept is passed over. And once its files are gone, nothing says which headings or units they had.

**Cause.** That release kept one hash of each file's folder, name, size and time, and deleted even that with the rows.

**State.** Partly fixed. A touched or copied file used to load again if no segment listed it (because it was overwritten, expired, or one of over 50,000)
and no append had seen it since the upgrade. Now a file that seems new is refused while its partition has such hashes that no file accounts for, unless
`--option carpool.files.are-new=true` vouches for it (`LoadedFilesTest.aFileThatAnEarlierReleaseMayHaveLoadedUnlistedIsRefused`). The cost is that a late file
in such a partition may need that option. Headings and units are read from an old file while one is still there.

The dropped days cannot be fixed: after the drop, the table's record is the same as if they had never been loaded, and then the append must add them.
For a rewritten file, the inode's change time was considered as a sign. It was rejected because `chmod`, a move to another disk and a restore all change it, after which every
nightly append would be refused. Comparing the rows instead would read all old files again, and works only while a segment has the rows as they were loaded.

**For users.** Before the first append after the upgrade, remove the dropped days from the source. Give a corrected file a new time.

**Test.** `known-bugs/run earlier-tables-know-little-of-their-files` is expected to fail. [Its folder](../known-bugs/earlier-tables-know-little-of-their-files/README.md) has the full description.
