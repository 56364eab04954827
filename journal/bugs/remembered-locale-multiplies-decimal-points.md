# A table's remembered locale multiplied the decimals of an English file by 1,000

**Found by** testing of the operator's tools and the store.

**How it showed.** A table was loaded with `locale=de`. An append of a file with commas between its fields then stored `1.500` as 1500.

**Cause.** The remembered locale passed for the user's word about the new file, and only first loads asked about such points.

**Fix.** Every load applies [one test of numbers](../number-styles.md). A remembered locale decides between two readings only if the file's other numbers, or earlier files with its separator, bear it out.

**Test.** `RememberedOptionsTest.aRememberedLocaleDoesNotChooseForAFileWithAnotherSeparator`, which fails on 0.6.0. It also has `"1,125"`, which merely dropping the locale would have made 1125.

**Cost.** A German file with a new separator, whose every number has two readings, needs `--option locale=de`.
