# Some times in Arrow's ORC files were refused without their cause

**Found by:** loading the same values as pandas, Arrow and DuckDB write them.

**How it showed.** A time with a zone gave `PARSE_SYNTAX_ERROR`. A time before 1970 with a fraction of a second gave `nanos > 999999999 or < 0`. Both messages said to repair the file.

**Cause.** Spark has no name for ORC's zoned type, and ORC's Java reader rejects the fractions that Arrow writes for such early times.

**Fix.** `OrcSource` names each cause, and says to write the file as Parquet.

**Test.** `OrcLoadTest.timesThatSparkCannotReadAreRefusedWithTheCause`.

**Cost.** None.
