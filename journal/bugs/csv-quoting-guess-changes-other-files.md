# One CSV file's quoting changed the values of the other files

**How it showed.** Beside a file that Spark wrote, `"a 5"" pipe"` kept its quotes. Beside one with a line break in a value, a last column ended in a
carriage return.

**Cause.** One escape and one `multiLine` were chosen for all files, even if some file did not fit them.

**Fix.** `CsvDialect` refuses files that speak for different escapes, a file that fits both with other values, a value that goes on after its closing
quote, and line endings that Spark would misread.

**Test.** `ExactLoadTest.oneFilesQuotingDoesNotChangeAnothersValues`.

**Cost.** Such files must be loaded apart, or with `--option escape`.
