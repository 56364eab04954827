# Open: Some sound files cannot be loaded with any option

**How it shows.** DuckDB's Parquet files with a `UUID`, `TIME` or `INTERVAL` column are refused, unless `--schema` leaves the column out. So are UTF-16 JSON lines with a byte-order mark.

**Cause.** Spark's readers do not take these, and `load` does not convert them.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** `load` refuses CSV files of mixed encodings or escapes in one load, UTF-16 JSON lines with a byte-order mark, a `key=` folder with no value, and Parquet's `UUID`, `TIME` and `INTERVAL`. Convert them first.

**Test.** `known-bugs/run some-sound-files-cannot-be-loaded` is expected to fail. [Its folder](../known-bugs/some-sound-files-cannot-be-loaded/README.md) has the full description.
