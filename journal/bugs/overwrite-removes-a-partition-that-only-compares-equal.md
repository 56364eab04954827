# An overwrite removed another partition whose value only compared as equal

**How it showed.** Overwriting the partition `0.0` of a `DOUBLE` or `FLOAT` column also removed the rows of `-0.0`, which Spark keeps. Under the collation `UTF8_LCASE`, overwriting `'a'` removed `'A'`. Spark refuses such a partition column.

**Found by.** A tester who compared programs with stock Spark.

**Cause.** The rows to replace were chosen by SQL's equality. Spark tells partitions apart by the names of their folders.

**Fix.** Dynamic overwrites and `PARTITION` clauses compare floating-point values by their text, and collated strings by their bytes.

**Test.** The cases `zeros` and `letters` in `TableChangesTest.aWriteChangesTheTableThatItNamedAsSparkWould`.

**Cost.** None.
