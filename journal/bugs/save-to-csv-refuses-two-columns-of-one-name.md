# A save to CSV refused two columns of one name

**Found by** testing of the clients and connectors.

**How it showed.** `a.join(b, a.id == b.id).write.csv(path)` failed with "the result has two columns named `id`", if the pool kept copies of that save. Spark 4.1 writes it.

**Cause.** Parquet's rule for names was applied to the query, because of the pool's own copy.

**Fix.** The copy's files already had distinct names, such as `id_2`. The check and the output's schema now use those, and the target's writer refuses what it cannot hold.

**Test.** `DirectSavesTest.aSaveThatThePoolCopiesMayHaveTwoColumnsOfOneName`.

**Cost.** A save to Parquet with such columns is refused only after its query has run.

**Limits.** A struct with two fields of one name is still refused in such a save, with a message that names it.
