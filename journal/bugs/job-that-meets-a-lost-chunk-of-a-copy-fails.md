# A job failed once if the pool's copy of its files had lost a chunk

**Found by** testing of the clients and connectors. It is what was left of [a bug that failed every later job too](lost-chunk-of-a-cache-fails-every-later-job.md).

**Cause.** The loss shows only when a task reads the chunk, and by then the program has planned its stages over that copy. The driver could only fail the job and drop the copy. It found that copy by looking for a digest in the error's text.

**Fix.** A task's failure now carries the digest of the file that no holder gave (`StageFailure.missingFile`), and the driver remembers it for ten seconds. While an action waits, its program asks for those digests every two seconds.
`CopyRefills` cuts just those chunks from the files again, and uploads them to their holders if they have the same digest. The stage's next try of the task then succeeds. No plan, id or byte of the output changes.
`LostCopies` still drops a copy that could not be mended, and goes by the same digest. A copy that has a chunk with no live holder is loaded anew before it is used.

| Rejected | Why |
|---|---|
| Start the program again | Only a restartable one may be |
| Plan the action again over the files | Its RDDs and earlier stages are already bound to the chunks |
| Ask the holders before each action | It costs a digest for each chunk of a 60 TB cache, and misses rot and later losses |

**Limits.** A stage waits 30 s for a chunk. CSV and JSON must be counted again to find a chunk's rows, so a source of many gigabytes may take too long. The job then fails as before, and so it does if its files have changed, or if all the holders go down while it runs.

**Cost.** One small message every two seconds for each waiting action of a program that has a copy.

**Test.** `LakeCacheTest.aCopyThatHasLostAChunkIsFilledAgain`, which used to expect the failure.
