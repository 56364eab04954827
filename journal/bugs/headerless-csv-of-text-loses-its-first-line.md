# A CSV file of text with no header lost its first line

**How it showed.** A file with the lines `ann,oslo`, `bob,bergen` and `cat,tromso` loaded as two rows, in columns named `ann` and `oslo`. So did several files
that began with the same row, and a file whose first row had `NA` above numbers. With a `--schema` of strings that renamed every column, the header became a row.

**Cause.** The first line was the header unless [something showed](csv-first-line-is-misjudged.md) that it was a row.

**Fix.** It is now the other way round: `load` asks for `--option header` unless something shows a header. That is text above numbers or dates, other
than a mark of a missing value, or a line made only of common names of columns (`ColumnNames`) that no row resembles. Asking for every file of text was
rejected, because Excel's list of names would then need two options. So a file whose first row is literally `name,city` still needs `--option header=false`:
it has the same bytes as a file with that header.

That first fix still lost a first row with one odd value, such as `inf`, `NaT` or `#DIV/0!` above numbers, or `A17` beside a number and a date that fit their columns.
Those now need the option. So does a line that begins each of several files under a `--schema` of strings, which was loaded as a row.
In a lone file, such a header with uncommon names has the same bytes as a row, and is still taken for one.

**Test.** `ExactLoadTest.aFirstLineIsAHeaderOnlyIfSomethingShowsIt`, `oneOddValueDoesNotMakeARowAHeader` and `aLineThatBeginsEveryFileIsNotTakenForARow`.

**Cost.** A file of only text with other headings needs `--option header=true` when it makes a table, and so needs two options if it is not UTF-8 either.
Appends need none, since their headings are the table's columns.
