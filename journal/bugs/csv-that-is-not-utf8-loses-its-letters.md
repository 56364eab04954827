# A CSV file that was not UTF-8 lost its letters

**How it showed.** `Müller` and `Möller` in Windows-1252, as Excel saves them, were loaded with status 0 as one name with U+FFFD in it.

**Cause.** Both the pass over the quotes and Spark's reader replaced what they could not decode.

**Fix.** `TextFile` decodes every new file strictly, in every mode, and names the file, the line and `--option encoding`. It also refuses a UTF-8 file
in a load that names a one-byte encoding, since any bytes fit those. Spark knows `windows-1252` only with `spark.sql.legacy.javaCharsets`, which the
loader now sets. UTF-16 needs no second option.

A first attempt passed its tests and still failed in the command, whose main thread has no active session and so missed that setting. The tests now
have none either.

**Test.** `ExactLoadTest.csvIsReadOnlyInItsOwnEncoding`.

**Cost.** `--option multiLine=false` no longer saves a pass. A one-byte encoding takes one more.

The first fix also refused a file for `--format text` that merely began with the bytes of UTF-16's mark, although lines may hold any bytes.
`StreamTest.anyBytesAndLongLinesOfSeveralTablesComeThrough` found that. Such a file now needs UTF-16's zero bytes too.
