# `drop --before month=202512` removed all of 2026 if the months had no leading zero

**How it showed.** A table had `month=202511`, `202512`, `20261` and `20269`. The drop also removed January and September 2026, and exited with 0. Among days, a drop before `2026310` removed `202691`.

**Found by.** Testing of the operator's tools.

**Cause.** The column is an `INT`. `PartitionTimes.misordered` knew only the forms of a date that end in the year, and with a short year it knew no weeks.

**Fix.** If the bound and most values begin with a year, it reads the other digits in every way that gives a month, a week, a day or an hour. The drop is refused if any reading has another order than the numbers. Values of one even length count as padded. That also refuses a bound that is a day among values that are months.

**Test.** `PartitionDropTest.datesWithoutLeadingZerosAreNotTakenForNumbers`, which fails without the fix.

**Cost.** Such tables need `drop --partition`. Values that all have the form of a year and its day, such as `2026101`, are still compared as numbers, since a refusal would stop every table that is partitioned in that way.
