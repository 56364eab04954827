# The next night sent all its kept runs again

**Found by** testing of the exchange on mirrored pairs.

**How it showed.** After an append of 7%, a window job shuffled 42 MB for a computed load of 2.2 MB. Copying its output had cost the first night 22 MB.

**Cause.** Copying kept runs to replica writers was priced at a quarter of its bytes, in the hope that later nights would use the copies. Between partners it was not priced at all.
The writers' tasks then fetched the runs at the shuffle's cost. No computed load had any copy of a kept run.

**Fix.** Such copies are priced in full, so they are made only if they cost less tonight than copying the output. They then count as the output's second copy, as tonight's rows for those writers do.
Runs that must be copied to the best node for a task, as after `carpool add`, are part of the computed load. Those that a retry or a stolen task copies are not.

**Test.** `ReplicaWriterLoadTest.keptRunsGoToReplicaWritersOnlyIfTheyAreSmallerThanTheOutput` sent 19 times its load without the fix, and 1.03 times with it. No test covers the copies after `add`.

**Cost.** A job whose output is smaller than its kept runs now copies that output every night. Copying the runs once would have been cheaper after a few nights.
