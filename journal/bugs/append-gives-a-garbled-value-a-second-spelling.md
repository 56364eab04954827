# After an upgrade, an append gave a garbled value a second spelling

**Found by:** testing of an upgrade from 0.4.0.

**How it showed.** 0.4.0 had loaded `day=1/city=Malm%C3%B6` [as `MalmÃ¶`](partition-folders-lose-their-accents.md). An append of only `day=2` added `Malmö`, so the table had two cities.

**Cause.** `FolderNames.requireNoneMisspelt` compared the whole paths of partitions, which differed in the day.

**Fix.** It compares each level by itself. An append or a sync is refused if the table has exactly the misreading of one of the source's values, and the source does not.

**Test.** `EarlierTablesTest.aValueThatVersion4MisspeltDoesNotGetASecondSpelling`, which also follows the refusal's advice. Each test that is named here was seen to fail without the fix.

**Cost.** The garbled partitions must be loaded again before that value gets new rows.
