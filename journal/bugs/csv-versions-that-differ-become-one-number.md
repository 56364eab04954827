# The versions 1.1 and 1.10 in a CSV file became one number

**Found by:** testing of loads and tables.

**How it showed.** A column with `1.1`, `1.2`, `1.10` and `1.20` loaded with two distinct values.

**Cause.** Each text was judged alone, and trailing zeros were allowed, as prices need.

**Fix.** `NumberSpellings` finds a column that has one number with and without trailing zeros, and the load then asks for `--schema`. The table remembers how many decimals each column's numbers had, and how many of those were significant. An append or a shard that could spell one of them in another way is refused unless it has `--schema`. A table of 0.4.0 has no such record of the files that it already has.

**Test.** `ListedValuesTest`: `aColumnThatSpellsOneNumberInTwoWaysNeedsAType` and `anAppendDoesNotSpellTheTablesNumbersInAnotherWay`. Both were seen to fail on the code of 0.4.0, which refused neither the load nor the append of `1.10` beside `1.1`.

**Tried or rejected.** Making such a column a `STRING` [gave wrong answers for prices](one-short-price-makes-its-column-a-string.md). Counting `5` and `5.0` as different would make text of pandas's exports, which write a column of whole numbers in both ways, depending on whether it has a null.

**Cost.** A column whose trailing zeros vary takes one more pass, and its appends need `--schema`.
