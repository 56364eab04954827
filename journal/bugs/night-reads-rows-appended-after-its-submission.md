# A night read later rows through a job that was run again

**How it showed.** Two of a night's jobs were run again by themselves, and its report then mixed their new results with its own tables.

**Cause.** A job read the latest output and writes under the name that it needed.

**Fix.** A name has one output, so the later submission now waits until the jobs that need the earlier run have ended. With `--replace` it cancels
them. Keeping an output for each run was rejected, as it would change how all outputs are stored and collected.

**Test.** `JournalTest.aJobIsNotRunAgainWhileAJobOfAnotherNightStillNeedsItsFirstRun`.

**Cost.** Running part of an unfinished night waits for the rest of it.
