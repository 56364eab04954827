# A program that ran for its lost output archived new files without saving their rows

**Found by** the testing of this release's fixes. No release had it.

**How it showed.** A restartable program overwrote a partition for each file in an inbox, and then renamed the file. Its replay found a new file, whose insert returned without writing. The program archived it, and its rows never reached the table.
A replay that took a new branch could also run a `foreach`.

**Cause.** The replay skipped every write, and not only those that the complete run had made.

**Fix.** A write in a replay now throws unless its parts are those of the complete run's output. So does a change to a table beyond the number that the complete run made, and any `foreach`.

**Test.** `LostOutputTest.aProgramThatRunsAgainForItsOutputIsRefusedAnyNewWrite`. It was seen to fail without the fix.

**Cost.** The output of a program that made too many changes to record is no longer made again.

**What it does not cover.** [Changes without rows](replay-takes-another-change-for-done.md) and [a folder that is read whole](remade-program-archives-new-files-of-the-folder-that-it-read.md) needed fixes of their own.
