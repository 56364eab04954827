# A renamed column took another column's name

**How it showed.** A result with the columns `address`, `address` and `address_2` gave the name `address_2` to the second, so the next job read the wrong one.

**Cause.** New names were checked only against the columns to their left.

**Fix.** Every name that the query gives is reserved first, and repeats are numbered around them.

**Test.** `ParquetPartTest.aColumnKeepsItsOwnNameThoughAnEarlierOneIsRepeated`.

**Cost.** Such a result has other column names than before.
