# A folder's name replaced the values of a file's own column

**How it showed.** Every row of `date=2026-03-08/scans.csv` got that date, although the file had a column `date` with others.

**Cause.** A column that was both in the files and in the folders was never read from the files.

**Fix.** `FolderValues` reads it, in every format, and refuses the load if a value differs. `--option recursiveFileLookup=true` keeps the file's
values.

**Test.** `ExactLoadTest.aFolderDoesNotReplaceAFilesOwnValues`.

**Cost.** One more pass, only over files that have such a column.
