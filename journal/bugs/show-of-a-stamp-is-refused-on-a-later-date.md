# `show()` of a stamp was refused in a retry on a later date

**Found by:** testing of the fixes.

**How it showed.** A frame that only had `current_timestamp()` as a column could be saved, but not shown. No release had this.

**Cause.** `show()` turns each column into text, which `ClockUses` took for a computation with the clock.

**Fix.** That text counts as the stamp itself.

**Test.** `ClockUsesTest.showingAStampComputesNothingWithIt`.

**Cost.** None.
