# Folders with times of day got a type that Spark does not support

**Found by:** loading the same values as pandas, Arrow and DuckDB write them.

**How it showed.** A test that read the loader's rows for `v=01%3A02%3A03` failed with `Datatype not supported TimeType(6)`.

**Cause.** Spark 4.1 infers `TIME` from such names, though that type is turned off.

**Fix.** Such a column is a `STRING`, as times of day in files already are.

**Test.** `ListedValuesTest.foldersWithTimesOfDayGiveText`.

**Cost.** None.
