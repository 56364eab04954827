# A cancelled run completed in the name of its rerun

**How it showed.** A streaming job's mapper had read a wrong rate. Its user cancelled it, corrected the rate, and ran it with `--again`, while the driver was briefly paused. The driver woke and went on with the cancelled run, and the new night had the wrong rate.

**Found by.** A tester of the core.

**Cause.** A driver knew a run only by its job's text. After the cancellation and the rerun, the record was unfinished with the same text, like one that a later night has joined.

**Fix.** A job's record names the night that started its run. A driver stops a run that has been started anew, and the transaction of each of its writes checks the same.

**A sibling.** `--again` joined an SQL or streaming job that was still running, and so gave that run's result. It now starts the job anew. A running program is still joined, since stopping it could leave half of its writes.

**Test.** `AttemptTest.aRunCompletesForANightThatJoinedItButNotForOneThatStartedItAnew`.

**Cost.** The job's record has a new field, `firstNight`. Giving the same command with `--again` twice repeats the work that the first had done.
