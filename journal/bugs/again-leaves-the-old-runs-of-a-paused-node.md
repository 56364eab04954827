# `run --again` left the old runs of a paused node, and later jobs read them

**Found by** testing of suspected wrong answers.

**How it showed.** A job with `--again` mended a wrong index while one node was paused. The next job read a mix of old and new runs, and had about 273,010 of 273,300 rows.

**Cause.** `--again` worked by deleting runs, and passed over a node that did not answer. The new runs had the same names as the old.

**Fix.** Runs, the results of stripes and adopted files are [given up by their names](../checked-runs.md#giving-runs-up). Deleting runs now only saves room.

**An attempt that failed.** One generation for the whole family made `--again` on the northern regions discard the southern ones' runs, as [before](jobs-for-two-regions-delete-each-others-runs.md). That bug's test caught it.

**Test.** `WrongRunsTest.againGivesUpAWrongRunOfANodeThatMissedIt` plants a run with another slice's rows under sound checksums, shows that a job reads it, and puts it back on its node after `--again`.
It fails with the planted bug `runs-that-were-given-up-keep-their-name`. The bug's own script needed a wrong index, and can no longer set its case up.

**Cost.** One read from ZooKeeper for each kept stage or result, and with `--again` one write.
