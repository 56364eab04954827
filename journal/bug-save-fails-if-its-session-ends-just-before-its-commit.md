# A save or a load failed if its session ended just before its commit

**How it showed.** A program's node was cut off in one direction for 5 s. Its `saveAsTable` then failed with "this command was out of touch with the pool for too long", although its driver and all its chunks were still there.

**Found by.** `ChaosWithProgramsTest`, in one run.

**Cause.** A lost lease was renewed when the copies were confirmed, but not if it was lost between that and the commit.

**Fix.** Such a commit has changed nothing. `Uploader.commitWith` takes a new lease, confirms the copies again, and repeats it. The commit of a shard, and the joint one of a statement with several INSERTs, still fail with that message.

**Test.** `DurabilityTest.aCommitWhoseLeaseEndsAtTheLastMomentIsMadeOnceUnderAnother`.

**Cost.** None.
