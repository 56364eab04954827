# An append made every value of a partition column NULL if the first load had only the folder of nulls

**Found by** testing of the operator's tools.

**How it showed.** After a load of only `depot=__HIVE_DEFAULT_PARTITION__`, the rows of `depot=oslo` were appended with no depot.

**Cause.** Spark inferred `VOID`, the table kept that type, and Spark casts any text to it as null.

**Fix.** Such a column is a `STRING`. Whatever its type, a folder whose text is not the null's but whose value is null is refused.

**Test.** `OddFoldersTest.aColumnThatBeganWithNullsTakesValues` and `aColumnThatAnEarlierReleaseLeftVoidRefusesValues`. Both fail on 0.6.0.

**Cost.** A table that already has such a column must be loaded anew.
