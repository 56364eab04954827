# `spark-sql` exited with 1 after its INSERT, if a restart logged another time

**Found by:** testing of the fixes to programs.

**How it showed.** A script printed `now()`, lost its process, started again and completed. The command failed, so a scheduler would have inserted twice.

**Cause.** [An earlier fix](spark-sql-prints-rows-twice-after-a-fault.md) failed the command if a later try's output differed from what had been shown.

**Fix.** The standard output of a job that may be started again waits for its end.

**Test.** `ConsoleRelayTest.aJobThatMayStartAgainShowsOnlyItsLastTrysOutput`.

**Cost.** That output is no longer live.
