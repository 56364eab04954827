# With `zzzz`, `load` stored a time in the hour that the clocks skip an hour late

**How it showed.** `2026-03-08 02:30 Eastern Daylight Time` became 07:30 UTC, and not 06:30. Spark's reader does the same, but `load` promises to keep each value.

**Found by.** A tester.

**Cause.** Java takes the name for New York, whose clocks skip that hour, and moves the time to 03:30. `ExactValues` saw that New York has that name at the resulting instant, and accepted it.

**Fix.** A full name is accepted only if the region's clocks show the written time at that instant. Otherwise the column is inferred as a `STRING`, or the load is refused, as it already was for `EDT`.
A skipped time that has a region's id, or no zone, states no offset, and is still read as Spark reads it.

**Test.** `ExactLoadTest.aZoneIsNotGuessedForAFullNameOrAfterOtherLetters`.

**Cost.** One more parse of each time that has a zone's full name.
