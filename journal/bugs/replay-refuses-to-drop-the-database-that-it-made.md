# A lost output was not made again if its program began with `DROP DATABASE IF EXISTS`

**Found by** the testing of [the fix for a replay's other changes](replay-takes-another-change-for-done.md), which caused it. No release had it.

**How it showed.** A program dropped a database if it existed, and then made it. Its replay failed, and so did the night.

**Cause.** The complete run found no database, and recorded no drop. The replay found the one that the run had made, so its drop passed for a new change.

**Fix.** A replay's drop is checked only if the database has tables at that point of the program.

**Test.** `LostOutputTest.norMayItMakeAnotherChangeInPlaceOfOneThatItHadMade`. It was seen to fail without the fix.

**Cost.** A replay that drops an empty database is told that it has, even if the complete run did not.
