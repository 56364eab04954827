# Two nights without run ids mixed their tables

**Found by** reading the limits that earlier fixes had recorded.

**How it showed.** A night that shared only some jobs with a running one joined or reran them, with its own tables and clock. The earlier night's client took those outputs for its own.

**Cause.** `Night.clashesWith` took equal jobs for the same work whenever neither night had an id.

**Fix.** Without an id, only the same set of jobs joins a night. Any other waits for its turn. Waiting would run a shared, unfinished program twice, so that is refused. A running program can still be joined alone, since it keeps its tables. A client no longer accepts an SQL job that a different night has taken with `--replace`.

**Test.** `RunIdTest.nightsWithoutIdsTakeTurnsUnlessTheyHaveTheSameJobs` and `anotherNightWithoutAnIdJoinsAProgramOnlyOnceThatHasItsTables`. `RetriesTest.aNightFailsIfAnotherTakesItsJobOverWithLaterTables` has the case of `--replace`. All three were seen to fail without the fix.

**Cost.** One job that is run by hand waits until a night with that job has ended.

**What it does not cover.** The very same jobs still join, and their SQL moves to the later tables together. That is how a night without an id is run again.
