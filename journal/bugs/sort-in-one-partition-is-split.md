# A sort into one partition was split

**How it showed.** After a script set `spark.sql.shuffle.partitions` to 1, a count over a sorted frame gave four rows, and `row_number()` started again in each.

**Cause.** Spark plans no exchange above a single range. `StageCutter` multiplied the ranges afterwards, because it took a program's number for the pool's.

**Fix.** A single range is never split. Nor is a program's number of ranges, if it came from `--conf` or differs from the pool's default.

**Test.** `RangeSampleTest.aSingleRangeIsNeverSplit`, and `StockProgramsTest` with `settings.py`.

**Cost.** A program that chooses its number of partitions gets fewer, wider ranges, which code less well.
