# `drop --before` removed later dates that end in the year

**Found by:** testing of the fixes to loading.

**How it showed.** `--before period=12.2025` also removed `1.2026`, and `--before period=31032026` removed `30042026`. With folders such as `month=12/year=2025`, it removed the next January.

**Cause.** Such values load as numbers, whose order was trusted. Columns were compared from the outermost in.

**Fix.** `PartitionFilter.requireOneOrder` also reads the values as days, weeks or months that end in the year, and refuses if one is then on the other side of the bound. A year of two digits counts only if all the column's values fit, because many serial numbers look like such dates.
It also refuses if a shorter unit of time lies outside a longer one and the two disagree.

**Test.** `PartitionDropTest.datesThatEndInTheYearAreNotTakenForNumbers` and `aYearInsideItsMonthIsNotComparedLast`. Each test that is named here was seen to fail without the fix.

**Cost.** A few numbers that all happen to read as such dates need `--partition`.
