# A save, a load or a submission failed if its session ended before its commit

**How it showed.** A program's node was cut off in one direction for 5 s. Its `saveAsTable` then failed with "this command was out of touch with the pool for too long", although its driver was still there.
A shard, a statement with several `INSERT`s, and the submission of a job with files could fail in the same way.

**Found by.** `ChaosWithProgramsTest`, in one run. A review of the code found the others.

**Cause.** A writer's lease ends with its ZooKeeper session. It was renewed when the copies were confirmed, but not if it was lost between that and the commit, and a statement's lease never was.
Renewing seldom helped anyway, because the nodes collect a load's chunks within a second or two of the end of its lease.

**Fix.** Such a commit has changed nothing. `Uploader.commitWith` takes a new lease, has the holders claim and verify every blob under it, and repeats the commit. It waits for silent holders as any commit does.
The first fix stopped there, and failed when a test let the nodes collect. Now a load, a save, a shard or a submission whose blobs are gone stores them again, up to twice (`Uploader.againIfCollected`).

An earlier `INSERT` of a statement cannot be stored again. Its chunks are claimed as a job's files are, which keeps them until the program ends. `JointCommit` has them claimed once more under a lease of its own.
That also mends [a worse fault](joint-inserts-commit-chunks-that-no-node-has.md).

**Test.** `ExpiredSessionTest`, `ShippingTest` and `DurabilityTest.aCommitWhoseSessionExpiresAtTheLastMomentIsMadeOnceUnderAnotherLease`, which all expire a real session.

**Cost.** The holders read the chunks of a statement with several `INSERT`s twice more. If it fails, its chunks stay until the jobs that were unfinished then have ended.
A notebook is no such job, so [its host holds a lease for it](notebooks-joint-inserts-fail-if-their-session-ends.md).
