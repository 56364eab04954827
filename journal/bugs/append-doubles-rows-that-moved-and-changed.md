# An append doubled rows that had moved to another day and changed

**Found by** a review of [the fix for compactions](append-doubles-a-compaction-into-a-new-partition.md).

**How it showed.** The table had parcel 1 at hour 23 from `day=2026-03-01`. Upstream corrected the time zone: it deleted that folder, and wrote the scan at hour 0 into `day=2026-03-02`. After an append, or a sync without `--delete`, the table had both rows.
So it did if a program had saved a file's rows with other values through a checkpoint or pandas, and the file was then written again.

**Cause.** A lost file of another day counted only if the new files had its sampled rows. A source that keeps only its latest day has the same folders and bytes, and had to load with no option. This page once called the bug unfixable for that reason.

**Fix.** `MovedRows` refuses new files beside any loss, until the user [has said once](../trusted-sources.md) that the source deletes its oldest days, or that its new files have only new rows.
`ProgramRows` asks for the second promise if a partition has rows that came through a program's memory. `range`, `VALUES` and loaded tables are exempt, since the program has not read them from the file.

**Test.** `TrustedSourceTest.rowsThatMovedToAnotherDayAndChangedAreRefused` and `aRollingSourceMayLoseOnlyItsOldestDays`, and `TableChangesTest.norThoseWhoseRowsItSavedByADetour`.
