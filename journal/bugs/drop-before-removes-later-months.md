# `drop --before` removed months that come later

**Found by:** testing of loads and tables.

**How it showed.** `drop --before month=2026-Mar` removed April and June as well as January and February.

**Cause.** `PartitionFilter` compared strings as text whenever their runs of digits had the same lengths.

**Fix.** It compares only values that differ in nothing but their digits, and that are a short padded number or begin with a year. Any other is refused, such as `Mar` or `01032026`. A value that its column's type would round, such as 1.25 for a `DECIMAL(2,1)`, no longer names the neighbouring partition.

**Test.** `PartitionDropTest`: `stringsAreComparedOnlyWhereTheirOrderIsKnown` and `aValueIsNotRoundedToThatOfAPartition`.

**Cost.** Other strings must be dropped with `--partition`, even where their order as text was the one meant.
