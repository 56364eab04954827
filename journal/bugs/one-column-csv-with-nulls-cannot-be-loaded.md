# A CSV file of one column with NULLs could not be loaded whole

**How it showed.** DuckDB writes a NULL in a file of one column as an empty line. `load` refused the file, and the option that it named left those rows out.
NULLs at the file's end, or at the start of a file without a header, were left out without a word.

**Cause.** Spark's CSV reader drops empty lines, and has no option to keep them. [An earlier fix](csv-row-of-nulls-is-taken-for-an-empty-line.md) refused only those between two rows.

**Fix.** The parser under Spark's reader can keep them, and `OneColumnCsvFormat` tells it to with `--option carpool.csv.empty-lines-are-nulls=true`. Only the user knows
whether such a line is a row, so any empty line that may be one is refused until that option is given as `true` or `false`.

**Test.** `ExactLoadTest.emptyLinesMayBeTheNullsOfOneColumn`.

**Cost.** A file of one column that ends in a stray empty line needs the option too. With `true`, each file is read by one thread, and a recorded plan has the option.
