# Open: SQL that samples, reads the clock by a literal or draws its own random numbers differs from its reference, and the report says nothing

**How it shows.** Four jobs use `TABLESAMPLE (10 PERCENT)` without `REPEATABLE`, `TIMESTAMP 'now'`, `aes_encrypt` and `kll_sketch_agg_bigint`. Each is complete with no note in its report, and each has other bytes than `carpool reference` gives. So they look like breaches of P1. A job with `rand()` or `now()` does get the note, and a sample with `REPEATABLE` equals its reference.

**Cause.** `JobPlan.isRepeatable`, in spark/src/main/scala/carpool/spark/plan/JobPlan.scala, trusts Spark's `deterministic` flag and two tree patterns. The parser has already turned the sample's seed and `'now'` into constants. Spark calls the other two deterministic, although they draw random numbers as they run.

**State.** Open, and partly fixed. `HiddenRandomness` now gives the note for `aes_encrypt` and KLL sketches. Unseeded samples, the literal `'now'` and `mode` have not been tried.

**For users.** The report does not say that P1 cannot apply to an unseeded `TABLESAMPLE` or to `TIMESTAMP 'now'`. Use `REPEATABLE` and `now()`.

**Test.** `known-bugs/run random-sql-is-reported-as-repeatable` is expected to fail. [Its folder](../known-bugs/random-sql-is-reported-as-repeatable/README.md) has the full description.
