# A job kept its unsorted output after a SORT BY was added

**Found by** testing of the SQL core's design.

**How it showed.** A join whose filtered side was small got a `SORT BY` on its key. The job was complete at once, and none of its files was sorted.

**Cause.** Spark drops the sort, since its merge join gives that order. Only a tag then keeps the join from being broadcast, and a stage's fingerprint ignores tags. The output was named by that fingerprint alone.

**Fix.** An output's name (`JobPlan.outputId`) also covers the job's statements with their variables filled in, its number of partitions and the revision of the planning rules. Its settings were covered already. Stages keep their names.

**Test.** `PlansFromRowsTest.anOutputStandsOnlyIfNothingHasChangedThatTheRulesRead`.
The test was seen to fail with the fix undone.

**Cost.** A job runs again after any edit of its text, even of a comment.
