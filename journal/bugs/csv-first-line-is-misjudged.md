# A CSV file's first line was misjudged

**How it showed.** A file without a header, as Spark writes it, lost its first row to the columns' names. A file with the header `id;price, net` and
the row `1;7,25` was cut at its commas.

**Cause.** The first line was always the header, and a comma in it was always the separator.

**Fix.** `CsvSource` asks for `--option header` if the first line has numbers or dates wherever the rows have them. `CsvDialect` asks for `--option sep`
if another separator fits the first twenty lines. Codes such as `02134` count as numbers here. A lone file of nothing but text needs the option if it has a name
that Spark gives, or if a value of its first line comes again in its column. [A later fix](headerless-csv-of-text-loses-its-first-line.md) covers other files of text.
A first line such as `sep=;` is refused.

**Test.** `ExactLoadTest.aFirstLineThatMayBeARowOrHaveAnotherSeparatorNeedsAnOption` and `aFirstRowOfTextIsNotTakenForAHeader`.

**Cost.** A true header such as `country,2025,2026` above numbers needs `--option header=true`.
