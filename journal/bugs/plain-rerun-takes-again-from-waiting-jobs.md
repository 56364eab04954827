# A plain rerun took `--again` from the jobs that were still waiting

**How it showed.** Someone corrected a rate that a streaming job reads, and gave `run --again`. While that job still waited for another, a plain `run` joined the night. Both commands exited with 0, the job was never run, and its output had the old rate.

**Found by.** A tester of the core.

**Cause.** A job took `--again` from the night that had last submitted it, at the moment when it was planned.

**Fix.** The submission itself gives the job's record a new salt, which a cancellation and a plain rerun keep too. A job that is planned later also looks at the night that started its run.

**Test.** `JournalTest.aJobThatWasAskedToReuseNothingKeepsThatRequestThroughAPlainRerun`.

**Cost.** None.
