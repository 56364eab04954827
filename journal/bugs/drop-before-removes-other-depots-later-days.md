# `drop --before` removed the later days of depots with lower numbers

**Found by:** testing of the operator's tools.

**How it showed.** `--before depot=7/day=2026-03-03` also dropped March 5 of depot 3.

**Cause.** The first column that differed decided, which suits only the parts of a time.

**Fix.** The drop is refused if an outer column would decide that is neither a date or a time, nor named after a unit of time.

**Test.** `PartitionDropTest.aDepotWithALowerNumberIsNotEarlier`. The failure was seen without the fix.

**Cost.** A bound such as `jahr=2026/monat=3` takes two commands: first `--before jahr=2026`.
