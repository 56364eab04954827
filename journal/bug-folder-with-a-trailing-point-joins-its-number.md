# Open: The folders `v=1` and `v=1.` become one value

**How it shows.** A source has the folders `v=1` and `v=1.`. After `load`, the rows of both have the number 1.

**Cause.** The check for folders that are equal as numbers misses a trailing point.

**State.** Open. No fix has been tried yet.

**For users.** Give the column the type `STRING` with `--schema`.

**Test.** `known-bugs/run folder-with-a-trailing-point-joins-its-number` is expected to fail.
