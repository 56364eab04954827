# `drop --before` with two columns removed later days under `hour=` or `transit_days=`

**How it showed.** `--before logdate=2026-03-01/hour=5` removed `hour=3/logdate=2026-09-01`, and exited with 0. So did a bound with `transit_days` outside the day.

**Found by.** Testing of the operator's tools.

**Cause.** Any outer column with a unit of time in its name could decide. The drop was refused only if the inner column's name had a strictly longer unit.

**Fix.** Where an outer column would drop a partition whose inner value is not lower, it must be known to enclose that column (`PartitionTimes.encloses`). It never encloses an inner date. Otherwise it must have the year, or a longer unit. An inner column that is no time, such as a depot, needs a year somewhere outside it.

**Test.** `PartitionDropTest.anOuterColumnOverrulesOnlyTheShorterPartsOfItsTime`, which fails without the fix.

**Cost.** A bound with no year and an inner column that is no time, such as `day=5/depot=7`, is now refused if it would drop a higher depot. `--before day=5` still works.
