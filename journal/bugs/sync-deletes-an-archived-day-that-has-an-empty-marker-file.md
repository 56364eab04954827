# A sync deleted an archived day whose folder still had an empty marker file

**Found by** testing of the fixes.

**How it showed.** The source's retention deleted a day's `scans.csv` and left `scans.done`. The next sync removed that day's rows, without `--delete`.

**Cause.** The first fix for [a day that was rewritten empty](sync-keeps-the-old-rows-of-a-day-that-was-rewritten-empty.md) took any file of no bytes for the day's new data.

**Fix.** An empty file counts only if it is named like the source's files that have rows: by its extension, or else by its name without numbers.

**Test.** `OddFoldersTest.aDayOfWhichOnlyAnEmptyMarkerIsLeftKeepsItsRows`, which fails without the fix.

**Cost.** A day that is rewritten as an empty file of another kind keeps its rows, and the sync lists it as not in the source.
