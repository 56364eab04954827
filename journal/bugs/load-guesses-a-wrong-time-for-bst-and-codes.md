# `load` read `BST` as Bangladesh's time, and codes as dates

**How it showed.** A CSV column with `2026-06-01 10:00:00 BST` became a `TIMESTAMP` of 04:00 UTC, without a note. A column of codes such as `1234-5-6` became one too.

**Found by.** A tester who used the pool as a client would.

**Cause.** `ExactValues` accepted any zone and any year that Spark's parser does. Java gives each abbreviation one region, with that region's summer time.

**Fix.** A time whose zone is an abbreviation other than `UTC` or `GMT` is inferred as a string, and is refused for a `TIMESTAMP`. The message says how to
state the zone. `--schema` still admits `EST`, `MST`, `HST` and `JST`. Without `--schema`, a date must be written as in ISO 8601, or be in the years 1900 to 2099.
A `timestampFormat` with the letter `z` [was dealt with later](load-guesses-a-zone-for-a-pattern.md).

**Test.** `ExactLoadTest.neitherAZoneNorADateIsGuessed`.

**Cost.** Appends of times in `PST` or `CET`, which were right in winter, now need two options. Each time is matched against two more patterns, which was not measured.
