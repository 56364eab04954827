# One price without its trailing zero made its column a `STRING`

**Found by:** testing of the fixes to loading.

**How it showed.** Among 60,000 prices with two decimals, one was `70000.5`. The column became text, and its maximum was `999.90`. No release had this bug.

**Cause.** The first fix for [versions that became one number](csv-versions-that-differ-become-one-number.md) chose text unasked, and gave up comparing above 50,000 numbers.

**Fix.** `NumberSpellings` keeps up to 2,000 numbers for each way of writing decimals, so a rare spelling is compared exactly. A column in doubt is refused, and `--schema` settles it.

**Test.** `ListedValuesTest.oneShortPriceAmongManyIsComparedWithThemAll`. The failure was seen without the fix.

**Cost.** A column with over 2,000 numbers in each of two spellings needs `--schema` even if no two are equal.
