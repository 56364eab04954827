# Shards that were run again after an overwrite added their rows again

**How it showed.** A night loaded in shards, and a program then overwrote the table. When the night was repeated with the same load id, the shards added their rows again.

**Cause.** A finished load was known only by its segment.

**Fix.** When a table loses such a segment to an overwrite, a newer load or `drop --before`, its `LoadHistory` keeps the id and a hash of each shard's files.

**Tests.** `LoadHistoryTest.aShardedLoadStaysCompleteWhenItsRowsAreReplaced`.

**Cost.** One number for each shard of each load. To go back to the files of an older load, it needs a new id.
