# A night file's numbers were changed

**How it showed.** `1234567890123456789` was pasted as `123456789`, `1.10` as `1.1`, and `100.0` as `1E+2`.

**Cause.** The file was parsed into numbers, which were then printed again.

**Fix.** `TomlLiterals` has numbers and dates parsed as the text that was written. They become numbers only for a setting that takes one. Pool files go the same way. Only the underscores of `1_000` are left out: pasted as written, they broke SQL and settings that had worked.

**Test.** `NightFileTest.aNumberOrDateIsPastedAsItWasWritten` and `theUnderscoresThatGroupANumbersDigitsAreNotPasted`, in `cli`.

**Cost.** A fraction for a whole-number setting is refused, where it was rounded down.
