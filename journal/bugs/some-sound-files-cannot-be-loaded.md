# Some sound files could not be loaded with any option

**How it showed.** DuckDB's Parquet files with a `UUID`, `TIME` or `INTERVAL` column were refused, unless `--schema` left the column out. So were UTF-16 JSON lines
with a byte-order mark, and the folder `key=` that DuckDB writes for an empty string.

**Cause.** Spark's readers do not take these, and `load` did not convert them.

**Fix.** `ParquetAsText` turns the three types into strings, at any depth. `MarkedJsonFormat` decodes a file before it cuts the lines, under `--option encoding=UTF-16`.
Cutting at the bytes of a line feed was rejected, since two letters can have those bytes between them. `EmptyValueIndex` takes `key=` for the empty string.
CSV files of mixed encodings or escapes are still refused in one load: each kind loads by itself, and the message says to add the others with `--append`.

At first, a folder `key=` was still refused for JSON, whose inference listed the folders again, and for a CSV file that repeats the column.
A `BINARY` column got the loader's placeholder for its value.

**Test.** `ExactLoadTest.parquetTypesThatSparkLacksBecomeText`, `jsonLinesMayFollowAByteOrderMark` and `aFolderWithoutAValueHasTheEmptyString`.

**Cost.** One thread reads each such JSON file. Its recorded plan has the reader option `carpool.json.marked-encoding`, which an earlier release does not know.
