# A CSV file's first line was misjudged

**How it showed.** A file without a header, as Spark writes it, lost its first row to the columns' names. A file with the header `id;price, net` and
the row `1;7,25` was cut at its commas.

**Cause.** The first line was always the header, and a comma in it was always the separator.

**Fix.** `CsvSource` asks for `--option header` if the first line has numbers or dates wherever the rows have them. `CsvDialect` asks for `--option sep`
if another separator fits the first twenty lines. The first line of a file of nothing but strings is still taken for its header, as the guide says.

**Test.** `ExactLoadTest.aFirstLineThatMayBeARowOrHaveAnotherSeparatorNeedsAnOption`.

**Cost.** A true header such as `country,2025,2026` above numbers needs `--option header=true`.
