# `drop` took dotted months and versions for fractions

**Found by:** testing of the fixes to loading.

**How it showed.** `--before month=2026.9` also dropped `2026.11`, and `--partition version=1.20` dropped `1.2`.

**Cause.** Such folders give a `DOUBLE`, whose order and spelling `PartitionFilter` did not doubt.

**Fix.** On a `DOUBLE`, a value with a trailing zero is refused. So is `--before` where the order as fractions differs from that as dotted numbers.

**Test.** `PartitionDropTest.dottedMonthsAreNotTakenForFractions`. The failure was seen without the fix.

**Cost.** True fractions such as 1.25 and 1.5 must be dropped with `--partition`, or loaded as a `DECIMAL`. Partitions that were dropped earlier are compared too, so `--before` stays refused.
