# A struct with a repeated field gave a corrupt file

**How it showed.** `SELECT struct(a.id, b.id)` completed with a Parquet file that no reader could open.

**Cause.** Names were made distinct and checked only at the top level, and the writer finds a column's buffer by its path.

**Fix.** An SQL job's repeated fields are numbered at any depth, as its columns are. Any other write of such a struct is refused, as in Spark.

**Test.** `ParquetPartTest.repeatedFieldsGetANumberAtAnyDepth`, and its test of refused schemas.

**Cost.** None.
