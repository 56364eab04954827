# On an object store a rename is many copies

[Saves](saving-to-paths.md) and `get` assumed that a rename happens wholly or not at all. S3A copies each object in the order of the names, and then deletes the sources in batches.
A cancelled overwrite left 4,000 of 12,000 rows beside `_SUCCESS`, since `_` sorts before `p`. The undo took those copies for another tool's files, and left the old ones aside.

## The marker

Every commit now moves an old `_SUCCESS` away first, and puts a marker in place last. An undo restores it last, and only if all the old files are back.
A dynamic overwrite has no marker of its own, so the old one returns. Where a whole folder is swapped by atomic renames, the marker still travels inside it.
A failure to place the marker used to be ignored. It now fails the save, because no old marker is left to stand in.

## Undoing a commit

| Option | Outcome |
|---|---|
| Plan one rename for each file | Simple to undo, but it gives up the parallel copies of S3A's folder rename, and a file's own rename is still two requests. |
| S3A's magic committer | It avoids the copies, but works only on S3, and has no undo for the files that an overwrite has deleted. |
| Rename folders, and undo file by file | Chosen (`FileByFileUndo`). The plan lists the old files as well as the new. The undo deletes the new names and moves back the old files that it holds. |

The undo keeps no progress, so it can be killed and repeated. A name that is both old and new, such as `part-00000` under `get`, is never deleted. The old contents are copied over it.

Three more things had relied on atomic renames:

- **Taking over a dead commit** renamed its folder, which would split the plan from its files if it were interrupted. The commit is now settled where it lies. A file `undoing` stops a holder that is still alive at its next rename.
  That is a check and not a fence, so the guide keeps its limit about pauses.
- **A copy can finish after its client has died,** and so after the undo has deleted that name. The undo first waits 10 s. That figure is a guess for copies of up to 128 MB, and was not measured on Amazon's service. Larger copies need a last request from the client.
- **The driver could not reach the store,** since it had neither the jars nor the settings. It now uses the job's Hadoop settings and the node's jars (`JobFileSystems`), but only if those settings mention the scheme. Otherwise it might address another store than the program did.

No Hadoop capability says whether a rename is atomic. Local files and HDFS are known to have one, and all others take the careful path.

`get` had its own two renames. It now uses the same commit, so `load` refuses a half-done `get`, and the next `get` undoes it. Its draft takes the target's mode, group and ACL before it has any file.

## Getting the jars to programs

The AWS bundle has 642 MB, and a shipped file is held in memory, stored twice and unpacked for each program.

| Option | Outcome |
|---|---|
| Raise the limit of `--jars` | Every submission would read and upload it, and every executor would fetch it over the shared link. |
| Add a folder to the JVMs' class path | SQL jobs would see those classes too, and nothing would compare the nodes. |
| Add it to each program's class loader, by digest | Chosen (`NodeJars`). A task checks its node's copies when it starts and ends, and the digests are part of each stage's id. An executor hashes a file again only if it has changed. |

## Waiting for the undo

The driver first waited 30 s in all for the undo of a killed save. File by file, a large save can take longer, and its job would then end while the target was half restored.
The driver then waited for as long as the undo made calls, and gave up silently after 30 s without one. But S3 copies a large file within one call, which shows no progress.

| Option | Outcome |
|---|---|
| A limit that grows with the file's size | It needs a guess at the store's speed, and a dead store would hold the job for as long. |
| S3A's progress listeners | A copy below the multipart threshold has no events, and other stores have other hooks. |
| Ask the store something else meanwhile | Chosen (`StallTimeout`). The driver waits while the store answers, for up to an hour for one call. After 30 s of silence it says so in the job's log. |

`ObjectStoreTest` had meanwhile been reduced from 30 partitions to 12, and has 30 again.

## Testing

The module `local-s3` runs S3Proxy (41 MB) as a child process, which starts in 1.7 s. In the tests' own JVM its Guava and Jetty would have competed with Spark's, and moto would have made the unit tests need Python.
The client is 17 MB of the SDK's modules in place of the bundle. `ObjectStoreSaveTest` and `RemoteFolderTest` cut the client off after each request that changes an object, in turn.
