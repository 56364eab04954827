# A README.txt beside CSV files replaced the table with lines of text

**Found by:** testing of loads and tables.

**How it showed.** With a `README.txt` beside `orders.csv`, the table had one column, `value`.

**Cause.** The format went by the first file's name alone, and any file can be read as text.

**Fix.** Without `--format`, files whose endings name different formats are refused. Text is chosen only if every file has such an ending.

**Test.** `ListedValuesTest.filesOfSeveralFormatsAreRefused`. It was seen to fail on the code of 0.4.0, which replaced the table with three rows in one column, `value`.

**Cost.** A folder of text files of which some have no such ending needs `--format text`.
