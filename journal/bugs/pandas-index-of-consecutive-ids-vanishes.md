# A pandas index of consecutive ids vanished from a Parquet file

**Found by:** loading the same values as pandas, Arrow and DuckDB write them.

**How it showed.** A frame whose index `id` was 101, 102 and 103 loaded without that column.

**Cause.** pandas stores such an index only as a range in the footer, which Spark does not read.

**Fix.** `PandasIndex` refuses a file with a named index of that kind, unless `--schema` leaves the column out.

**Test.** `ListedValuesTest.anIndexThatPandasDidNotStoreIsNotLostUnasked`.

**Tried or rejected.** The loader could compute the values, but stock Spark would not find them when it runs a recorded plan on the same files.

**Cost.** Such a file must be written with `index=True`, or loaded with `--schema`.
