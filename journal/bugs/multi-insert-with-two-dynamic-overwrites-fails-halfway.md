# A multi-insert with two dynamic overwrites failed halfway

**Found by** reading `ReplacedPartitions`, before any release had it.

**How it showed.** In `FROM s INSERT OVERWRITE a PARTITION (d) ... INSERT OVERWRITE b PARTITION (d) ...`, the second insert took the first one's partitions for those of an earlier try. Unless it wrote them too, it was refused, after `a` had been replaced.

**Cause.** The [record of replaced partitions](resumed-overwrite-with-a-limit-replaces-other-partitions.md) named only its statement.

**Fix.** It also names its target and its try, and a write is compared only with other tries' writes to the same target. The target alone would still refuse a first try that overwrites one table twice. The try alone would refuse `--redo` for two tables.

**Test.** `ReplacedPartitionsTest`. Both cases were seen to fail without the fix.

**Limits.** If a statement overwrites one table twice, `--redo` of that statement is refused unless each insert replaces all the partitions on record for the table.
