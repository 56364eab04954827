# A retry after midnight computed another day under the same run id

**Found by** testing of the operator's tools.

**How it showed.** A night had `date = "${yesterday}"`, as in the guide. It failed, and the same command was retried on the next day. It succeeded for the next day's date, so one day was never billed and the next was billed twice.

**Cause.** The client filled in `today` and `yesterday` from its clock at each submission, and the pool took the result for an edited job.

**Fix.** The journal keeps the date of the last 200 runs, by run id and jobs (`RunDates`). A retry uses it, and says so. If the first attempt had no id or ran in an earlier release, the date is that of its submission. `--set today=...` still prevails.

**Test.** `RunIdTest.aRetryOnALaterDayHasTheDateOfItsFirstAttempt`. It was seen to fail without the fix.

**Cost.** The first attempt of a night file with a run id reads the history, and makes one more write to ZooKeeper. Whoever gave one id to every night must now give each its own.
