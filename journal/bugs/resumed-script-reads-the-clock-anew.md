# A script's retry after midnight computed another day

**Found by** the testing of the operator's tools.

**How it showed.** A resumed script saw the time of its retry. After midnight, its finished statements would have filled one day, and the others another.

**Cause.** A script gives each statement to Spark, which reads the real clock.

**Fix.** On a later date than its first attempt's, a retry stops before a statement that uses `current_date()` or computes with `now()`, also through a view (`RunDate`). It asks for the run's date in its place.

**Not chosen.** The first attempt's clock would stamp rows with a time before those that are already in the lake, and a reader that goes by such stamps would miss them. Refusing a plain stamp too would leave most scripts with no way to resume on the next morning.

**Test.** `ScriptResumeTest.aRetryOnALaterDateStampsRowsButComputesNoOtherDay`.

**Cost.** On a later date, each statement of a retry is analysed twice.

**What it does not cover.** A retry on the same date sees the present hour. [A later fix](late-retry-of-a-script-still-computes-another-day.md) covers more ways to read the date. A program's own code reads the real clock.
