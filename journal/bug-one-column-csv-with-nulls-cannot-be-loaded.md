# Open: A CSV file of one column with NULLs cannot be loaded whole

**How it shows.** DuckDB writes a NULL in a file of one column as an empty line. `load` refuses the file, and the option that it names leaves those rows out.

**Cause.** Spark's CSV reader drops empty lines, and has no option to keep them.

**State.** Open. [An earlier fix](bug-csv-row-of-nulls-is-taken-for-an-empty-line.md) made the loss a refusal. Keeping the rows would take a CSV reader of our own, which has not been tried.

**For users.** Write such a NULL as `""`, as pandas does, or export the column as Parquet.

**Test.** `known-bugs/run one-column-csv-with-nulls-cannot-be-loaded` is expected to fail. [Its folder](../known-bugs/one-column-csv-with-nulls-cannot-be-loaded/README.md) has the full description.
