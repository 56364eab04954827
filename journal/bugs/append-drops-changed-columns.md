# An append dropped the values of columns that had changed

**How it showed.** A Parquet file whose column had been renamed was appended with NULL in it, and a new nested JSON field vanished. A misspelt Parquet
column in `--schema` was all NULL.

**Cause.** The columns were taken from the oldest file of the path, or from the table, and then compared with the table.

**Fix.** `ParquetSource` compares the footer of every new file with the load's columns at every depth. `JsonRecords` walks over every record beside
them. Only `--schema` leaves a column out, and only `mergeSchema=true` fills one with NULL.

**Test.** `ExactLoadTest.everyParquetFileMustHaveTheColumns` and `appendedJsonMayLackFieldsButHaveNoOthers`.

**Cost.** Each new Parquet footer is read once more. A first load of Parquet files with different columns now needs `mergeSchema=true`.
