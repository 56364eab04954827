# Parquet files in different units were read as if all had the first one's

**How it showed.** A time in microseconds after a file in nanoseconds fell in January 1970. A decimal 1.25 after a `BIGINT` file became 125.

**Cause.** Spark's reader hands over any integer of the right width, whatever its logical type.

**Fix.** `ParquetSource` accepts a file's type only if the column's type holds all of its values. A column's metadata notes which of its `BIGINT`
values are nanoseconds, so that appends and shards of plain numbers are refused too. Nanoseconds are refused after a load of plain numbers, unless
that load is from before the note existed.

Comparing types alone refused sound exports of pandas, which types each file by its own values. So `AdaptingParquetFormat` reads a column that has only nulls,
by the footer's counts, as any type. It also converts nanoseconds to timestamps, and between `BIGINT` and `DOUBLE`, and fails on a value that would change.
Durations have no type in Parquet and were still mixed; their units are now compared by the note that pandas leaves in the footer.

**Test.** `ExactLoadTest.parquetFilesInOtherUnitsAreRefused`, `nanosecondsAreNotAppendedToPlainNumbers`, `aParquetColumnOfOnlyNullsFitsAnyType`,
`aParquetColumnWithoutATypeIsAString`, `nanosecondsBecomeATimestampThatHoldsThem`, `wholeNumbersAndDoublesAreMixedIfNoValueChanges` and `durationsInOtherUnitsAreRefused`.

**Cost.** Times in other units cannot join a `BIGINT` column of nanoseconds. A load that needs a conversion records the option `carpool.parquet.adapts`,
and reads each footer once more. A column of durations has the metadata `carpool.duration.unit`; one that an earlier release made has none, and is not checked.
