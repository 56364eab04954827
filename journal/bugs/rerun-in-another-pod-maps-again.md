# A failed job that needed another was rerun in any pod

**How it showed.** In a pool of two pods, a job with `needs` failed in its reducer. Its rerun went to the other pod and mapped everything again.

**Cause.** A submission kept a failed job's pod only if the job was unchanged and needed nothing.

**Fix.** Any other job that did not complete waits with a `Posting.preferredPod`. The leader grants that wish if the pod is fit, has not been tried, and stores the job's tables.

**Test.** `JournalTest.aJobThatDidNotCompleteRemembersItsPodEvenIfItWaitsOrIsChanged`.

**Cost.** A posting has one more optional field. A rerun goes to its old pod even if another is less busy.
