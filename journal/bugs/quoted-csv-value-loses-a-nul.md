# A quoted CSV value lost its NUL character

**Found by** loading about 120 forms of one CSV file and one JSON file. The others kept their values, or were refused with the cause.

**How it showed.** A quoted value that ended its line with a NUL loaded without it. So did one with a NUL after a doubled quote.

**Cause.** When quotes are escaped by doubling, Spark's parser uses NUL as the character that escapes an escape.

**Fix.** If the scan of the quotes finds a NUL, `CsvDialect` names another character for that. Other files are read as before.

**Test.** `ExactLoadTest.aQuotedValueKeepsItsNulCharacters`. It was seen to fail without the fix.

**Cost.** One more comparison for each quoted character, which was not timed.
