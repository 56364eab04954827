# The SKEW hint made a correct job fail, on rows that the job had already filtered out

**How it showed.** A join on `CAST(s.depot AS INT)` failed with `CAST_INVALID_INPUT` under the hint, for a row that an earlier `IN` removes.

**Cause.** The plan from which hot keys are sampled left earlier joins out. The key, and the filters and projections above those joins, then met rows that the joins would have dropped.

**Fix.** A join that may drop rows is left out only if every expression above it is of a kind that cannot throw: columns, comparisons, widening casts and the like.

**Test.** The job `skewed_key_of_kept_rows` of `SqlTest`.

**Cost.** Where the key is computed, the sample now runs the earlier joins too. Such a job may find other hot keys than before, so its rows may lie in other files.
