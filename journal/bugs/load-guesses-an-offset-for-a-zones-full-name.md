# With a `timestampFormat` that has `zzzz`, `load` read `British Summer Time` as UTC

**How it showed.** `10:00 British Summer Time` became 10:00 UTC, and `Eastern Standard Time` in June was an hour off. With `hh:mmaz`, `10:00AMBST` became 23:00 UTC of the day before. Spark's reader does the same, but `load` promises to keep each value.

**Found by.** A tester of [the fix for the letter `z`](load-guesses-a-zone-for-a-pattern.md).

**Cause.** Java maps a full name to one region and then goes by the date, as it does for an abbreviation. `ExactValues` did not check patterns with `zzzz` or `v`, and found an abbreviation only if it was a whole word.

**Fix.** `ExactValues` asks Spark's parser which zone it found. The time is accepted if the text has that zone's full name at that instant, its region or an offset, or an abbreviation that passes the earlier check. Otherwise the column is inferred as a string, or refused for a `TIMESTAMP`.

**Test.** `ExactLoadTest.aZoneIsNotGuessedForAFullNameOrAfterOtherLetters`.

**Cost.** Some times that Spark reads rightly are no longer taken for times: those with a name for the whole year, such as `Eastern Time`, and those whose abbreviation touches other letters, as in `AMEDT`. With such a pattern each time is parsed once more, which was not measured.
