# The retry of a run older than 100 nights computed another day

**Found by** reading the limits that earlier fixes had recorded.

**How it showed.** After 100 other submissions, a retry got the present time and new seeds. So did a retry after a night without an id had joined the run.

**Cause.** Only the history had the clocks. `RunDates` had only the last 200 dates. And a job whose record still had the run's id was not looked up at all.

**Fix.** When the history forgets a night, it files that night's times under its run id (`AttemptTimes`). Each id's date has a document of its own too. A retry looks there whenever its record lacks the run's clock.

**Test.** `RunIdTest.aRetryHasItsClockAndItsDateAfterTheHistoryHasForgottenItsNight` and `aRetryHasItsClockAfterANightWithoutAnIdHasJoinedTheRun`. Both were seen to fail without the fix.

**Cost.** ZooKeeper keeps up to two small documents for each run id, for good.

**What it does not cover.** A night that had no run id and succeeded leaves nothing behind, so its own id is new work once the history has forgotten it.
