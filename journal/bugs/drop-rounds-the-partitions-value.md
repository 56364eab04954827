# `drop --partition` removed a partition that its value only came close to

**Found by:** testing of loads and tables.

**How it showed.** `rate=1.25` removed `rate=1.3` of a `DECIMAL(3,1)`. On a `TIMESTAMP`, `h=2026-03-01` removed only that day's first hour.

**Cause.** `PartitionFilter` cast the text to the column's type, and checked only a `DATE` for what was lost.

**Fix.** It refuses a value that the type would change, and a timestamp without its time of day. `--before` still takes a day.

**Test.** `PartitionDropTest`: `aValueIsNotRoundedToThatOfAPartition` and `aDayDoesNotNameItsFirstHour`.

**Cost.** A partition at midnight must be named with `00:00:00`.
