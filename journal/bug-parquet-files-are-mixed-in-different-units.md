# Parquet files in different units were read as if all had the first one's

**How it showed.** A time in microseconds after a file in nanoseconds fell in January 1970. A decimal 1.25 after a `BIGINT` file became 125.

**Cause.** Spark's reader hands over any integer of the right width, whatever its logical type.

**Fix.** `ParquetSource` accepts a file's type only if the column's type holds all of its values. A column's metadata notes which of its `BIGINT`
values are nanoseconds, so that appends and shards of plain numbers are refused too. Nanoseconds are refused after a load of plain numbers, unless
that load is from before the note existed.

**Test.** `ExactLoadTest.parquetFilesInOtherUnitsAreRefused` and `nanosecondsAreNotAppendedToPlainNumbers`.

**Cost.** Files in nanoseconds and in other units cannot be in one table.
