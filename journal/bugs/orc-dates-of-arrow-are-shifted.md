# Early dates in Arrow's ORC files were shifted

**Found by:** testing of loads and tables.

**How it showed.** `0001-01-01` loaded as `0001-01-03`, and `1500-03-01` as `1500-02-20`.

**Cause.** Arrow's files name no calendar. Spark takes such days for Julian ones, as ORC's Java writer means them.

**Fix.** A file that names no calendar and is not from the Java writer is refused if it has a date or a time before 1582-10-15, at any depth.

**Test.** `OrcLoadTest.earlyDatesAreRefusedUnlessTheirCalendarIsKnown`. It was seen to fail on the code of 0.4.0, which did not refuse Arrow's early dates.

**Tried or rejected.** ORC's setting for a Gregorian default holds for a whole load, and would shift the dates of old Java files beside them.

**Cost.** The dates and times of such files are read once more, and early ones must come as Parquet.
