# Open: Durations inside a nested column are mixed in different units

**How it shows.** Two Parquet files each have a list with a duration of five seconds, one in seconds and one in microseconds. The table has 5 and 5,000,000.

**Cause.** `load` compares the units of durations only for columns at the top level.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** Units of durations are not compared inside nested columns, nor units of time against a table that an earlier build loaded. Write them in one unit.

**Test.** `known-bugs/run nested-durations-are-mixed-in-different-units` is expected to fail. [Its folder](../known-bugs/nested-durations-are-mixed-in-different-units/README.md) has the full description.
