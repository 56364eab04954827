# With a `timestampFormat` that has `z`, `load` read `BST` as Bougainville's time

**How it showed.** `10:00 BST` became 23:00 UTC of the day before, and `IST` was taken for UTC. `EST` or `CET` in June was an hour off. Spark's reader does the same, but `load` promises to keep each value.

**Found by.** A review of [the fix for times without a format](load-guesses-a-wrong-time-for-bst-and-codes.md).

**Cause.** Java gives each abbreviation one region, with that region's summer time, and `ExactValues` trusted any time that fitted the user's pattern.

**Fix.** An abbreviation is accepted only if it has one usual offset, and Spark's parser arrives at that offset. Otherwise the column is inferred as a string, or refused for a `TIMESTAMP`. A text that only `enableDateTimeParsingFallback` admits is checked as if there were no pattern.

**Test.** `ExactLoadTest.aZoneIsNotGuessedForAPatternEither`.

**Cost.** Times in `CST`, or in a rare abbreviation, now need `timeZone` and the abbreviation in quotes. With such a pattern each time is parsed a few times more, which was not measured.
