# A retry on a later date computed another day from a cached stamp

**Found by** the testing of the fix for [the retry's clock](../retry-clock.md), which caused it.

**How it showed.** A program cached rows with a column `current_timestamp()`, and took that column's date. In a retry after midnight it got the new day. Without the cache it was refused, as it should be.

**Cause.** The check sees a plan after Spark has put the cache in place of its query. One plan had only a stamp, and the other no clock.

**Fix.** `ClockUses` follows a column into the query of its cache. For checkpoints, which keep no query, `ProgramClock` remembers which columns of earlier queries were stamps.
A stamp that the program saves or collects, and reads back, is still not followed. It gets today's date, as on Spark.

**Tests.** `ClockUsesTest`.

**Cost.** In a retry without `--clock`, the plan of every query is searched.
