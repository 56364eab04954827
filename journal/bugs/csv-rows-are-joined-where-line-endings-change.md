# Two CSV rows became one where a file's line endings changed

**How it showed.** A file of one column began with a line that ended in `\r\n`, and had a value with a line break. Each later row that ended in `\n` alone
was loaded as one value with the next. In a wider file, the joined rows were a malformed record.

**Cause.** The loader assumed that with `multiLine` a line feed always ends a record. After a value without quotes, the parser looks only for the first line's ending.

**Fix.** A file whose records all end in another way than its first line is read with that ending. One whose records end in several ways is refused.

**Test.** `ExactLoadTest.rowsAreNotJoinedWhereLineEndingsChange`.

**Cost.** Such a file is refused even if all the lines that end in `\n` end in a quote, which the parser reads correctly.
