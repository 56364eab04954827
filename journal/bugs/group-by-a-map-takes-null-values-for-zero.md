# `GROUP BY` a map took its null values for zero

**How it showed.** Three rows had `m = {a: NULL}` and three had `m = {a: 0}`. `SELECT m, count(*) FROM t GROUP BY m` gave the one row `({a: 0}, 6)`. Stock Spark 4.1.3 gives the same wrong answer.

**Found by.** A tester, who worked out the right answer without Spark.

**Cause.** Spark wraps such a key in `MapSort`, whose generated code reads a number or a boolean without testing it for null.

**Fix.** From revision 4 on, the rule `SortedMaps` puts `SortedMap` in its place, which keeps nulls. That includes maps inside a key's structs and arrays.

**Test.** `ValuesTest.aMapByWhichRowsAreGroupedKeepsItsNulls`.

**Cost.** The map's keys are compared by an interpreted ordering. It was not timed.
