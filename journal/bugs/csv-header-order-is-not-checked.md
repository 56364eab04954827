# CSV files with their columns in another order were loaded by position

**How it showed.** `,origin,target` and `,target,origin`, as pandas writes them, were loaded as if they were alike. In an append of a whole folder,
the oldest file decided whether the new ones had a header.

**Cause.** Spark's check of headers was on only if the first header was exactly the table's columns.

**Fix.** `CsvSource` compares the first record of every new file with that of the first new file, and refuses a `--schema` that has a name of the
header at another position. At first the refusal advised appending the odd file by itself. With a `--schema` that renames every column, that loads it
by position after all, so the refusal now asks for the same columns in the same order.

**Test.** `ExactLoadTest.everyHeaderIsComparedWithTheFirst` and `LoadedFilesTest.anAppendLooksOnlyAtTheHeadersOfNewFiles`.

**Cost.** A first line in which fewer than half of the fields are names of `--schema`, but some are, needs `--option header`.
