# Durations were mixed in different units

**How it showed.** Two Parquet files each had a list with a duration of five seconds, one in seconds and one in microseconds. The table had 5 and 5,000,000.
So it was at any depth for files that pyarrow wrote without pandas, and for a table whose first load had noted no unit.

**Cause.** Only the note of pandas was read, which describes the top level. The unit was kept in the table's columns, which an append does not change.

**Fix.** `DurationUnits` also reads the Arrow schema in the footer. The units are kept by path in the table's history (`FileConventions`), and are compared
again when an append or a sharded load commits. For a table of an earlier release, units of durations and of times are compared with a file that it was loaded from,
if [that is still there](../append-and-sync.md#tables-of-earlier-releases).

**Test.** `LoadedFilesTest.durationsHaveOneUnitAtAnyDepthAndInEveryAppend`, `nanosecondsAndPlainNumbersAreNotMixedInATableOfAnEarlierRelease`, and
`ShardedLoadsTest.shardsAndAppendsMustAgreeOnHeadingsAndUnits`.

**Cost.** An append to a table of an earlier release reads one more footer. A table's record has one more field.
