# `drop --before` removed months that come later

**Found by:** testing of loads and tables.

**How it showed.** `drop --before month=2026-Mar` removed April and June as well as January and February.

**Cause.** `PartitionFilter` compared strings as text whenever their runs of digits had the same lengths.

**Fix.** It compares only values that differ in nothing but their digits, and that are a short padded number or begin with a year. Any other is refused, such as `Mar` or `01032026`.

**Test.** `PartitionDropTest.stringsAreComparedOnlyWhereTheirOrderIsKnown`. It was seen to fail on the code of 0.4.0, which dropped `2026-Apr` with `2026-Feb`.

**Cost.** Other strings must be dropped with `--partition`, even where their order as text was the one meant.
