# `cancel --night` stopped nothing once a later `run` had joined the night's jobs

**How it showed.** `run --detach` printed a night's id, and the same command was given again. `cancel --night` with that id exited with 0 and said "nothing was unfinished". The night's program went on, and appended to its table.

**Found by.** A tester of the operator's tools.

**Cause.** The command took the jobs whose record names that night, but a submission that joins a job puts its own night there.

**Fix.** It takes each job that is still in the run which that night started or joined. A job that a later night has replaced by a new run is left alone.

**Test.** `HistoryTest.aNightsCurrentRunsIncludeThoseThatLaterNightsJoinedButNotThoseThatTheyReplaced`. It was seen to fail without the fix. The tester's script was run before and after.

**Cost.** None. The later night's `run` reports those jobs as cancelled too.
