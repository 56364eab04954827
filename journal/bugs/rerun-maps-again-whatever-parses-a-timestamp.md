# A program that was run again after a cancel, or after its own failure, mapped again whatever parsed a timestamp

**How it showed.** A program took `max(timestamp(seen))` of a table, was cancelled, and was run again unchanged. It mapped the table again, although every text had a date. Its rows were right.

**Found by.** A tester of [the fix for times of day with an offset](time-of-day-with-an-offset-keeps-its-date.md), which caused it.

**Cause.** Spark gives today's date to a text such as `08:30+05:00`, and no plan shows whether the rows have one. So every stage that parsed timestamps was named after the run, and a rerun took over that name only after a fault.

**What was rejected.** Letting every rerun take over the name would bring the wrong answer back. Naming such stages after the quarter of an hour would help no rerun that comes later.

**Fix.** Carpool now sees whether the date was read. Spark reads it in one call, which `DateReads` patches to count.

- Such a stage is named after the job. A map output's memo names the run if that run's executor had read the date. A stage that turns out to have reused another run's marked outputs runs again under a new name, before anything reads it.
- A copy of CSV or JSON files is committed under a name without a date only if its load did not read one. Otherwise it is loaded again, for this run alone.
- A stage that writes the job's files has no memos, and is still named after the run. So are a notebook's stages.

**Test.** `UnusedStagesTest.aRerunAfterTheProgramsOwnFailureMapsAgainOnlyWhatGotTodaysDate`. Its second file has every offset, so any two runs must give other dates. It fails if `DateReads` counts nothing. The script that showed the bug now runs no map.

**Cost.** One more patch of Spark, and 8 bytes in each memo. Files that do have such a text are loaded twice in each run. The count is for a whole executor, so another job's texts can cost a rerun its reuse. A stage's name still has the day, so it is mapped again after midnight.
