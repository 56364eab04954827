# Open: An append doubles rows that have moved to another day and changed

**Found by** a review of [the fix for compactions](append-doubles-a-compaction-into-a-new-partition.md).

**How it shows.** The table has parcel 1 at hour 23 from `day=2026-03-01`. Upstream corrects the time zone: it deletes that folder, and writes the scan at hour 0 into `day=2026-03-02`. After an append, or a sync without `--delete`, the table has both rows.

**Cause.** A lost file of another day counts only if the new files have its sampled rows.

**Why no fix is possible.** Take a source that keeps only its latest day, and a parcel that really was scanned at both times. It has the same folders, bytes and times at both commands, and its table must have both rows.
One command cannot give both results. It could only refuse both, and so every night of every source whose old days are deleted, but a new day's folder must need no option.

Unchanged rows pass too if the lost file has no samples, as those that 0.4.0 loaded have not, or if the table's rows recur from day to day. A new day of such a table repeats the deleted day's rows as well.

**What to do.** `--sync --delete` makes the table hold exactly the source's rows. A sync without it lists the partitions that it kept.

**Test.** `known-bugs/run append-doubles-rows-that-moved-and-changed` is expected to fail.
