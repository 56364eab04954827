# A CSV row of nulls was dropped as an empty line

**How it showed.** A line of nothing but tabs in a TSV file gave no row. Nor did an empty line in a file of one column, which is how DuckDB writes a
NULL there.

**Cause.** Spark drops every line of white space, unless it reads with `multiLine`.

**Fix.** A line of separators turns `multiLine` on. An empty line between the rows of a file of one column is refused, since it may or may not be a
row. [A later fix](one-column-csv-with-nulls-cannot-be-loaded.md) can keep such lines, and covers those at a file's end.

**Test.** `ExactLoadTest.aRowOfNullsIsNotTakenForAnEmptyLine`.

**Cost.** Such a TSV file is read by one thread.
