# A node with several disks

**Problem.** A node had one folder. A machine with several disks needed RAID 0, where one disk takes all the others along, or a node for each disk, which divides its memory.
With `scratch/` on another file system, every output and every received chunk failed with "Invalid cross-device link", because both were renamed from there into `blobs/`. `doctor` tested only the node's own folder, and said that all was well.

## Where files go

| Option | |
|---|---|
| Links in the node's own folder that lead to the other disks | No reader would change, but that folder's disk would take every file along. Not built. |
| The disk follows from the file's hash | It needs no lookup, but cannot avoid a full disk, and an added disk moves nearly everything. Not built. |
| A disk for each stage | One large stage would use one disk. Not built. |
| **Each folder has the old layout, and each file goes wholly to one folder** | Chosen. An old node is simply a node with one folder, so nothing is migrated. |

`FolderSet` deals files round-robin, weighted by free space up to 64 GiB. Without that cap a new empty disk would take nearly all of a shuffle's I/O.
A file is written on the disk where it will stay, so no rename crosses file systems. If `scratch/` and `blobs/` are different mounts, blobs are staged in `blobs/.staging`. Copying them over instead would write every output twice.

An inbox is one file for a whole stage, so it is striped, 16 MiB at a time, over a file on each disk (`InboxFiles`). Each of those has its own log, so a lost disk takes only its own bundles.
A task finds a file by looking in each folder, which costs a `stat` for each and leaves the shuffle's protocol as it was. It asks its daemon for the list of folders each time, since an executor that several nodes share outlives a change.
Spark chooses a spill's folder by the hash of a random name, also if that disk is full. We first patched that method to draw a name that hashes to a disk with room. But no bytecode patch may be on the data path,
so the executor is now replaced by one that does not have the full folder (`SpillFolders`). The folder returns once it has a tenth or 8 GiB free.

## Going on without a disk

| Option | |
|---|---|
| Forget the disk's files in the running store and shuffle worker | Enough for a disk that gives errors. But a hung disk keeps the 16 call threads, the frames' thread, and the locks of the store and the stages. Not built. |
| Do all I/O on threads of each disk, with timeouts | A hand-off for every read and write, and the executor's own I/O would still hang. Not built. |
| End the daemon | Nothing restarts it under `carpool up`. A thread in uninterruptible sleep keeps the process's ports, and the node's driver and programs would be lost. Not built. |
| **Replace the store, the shuffle worker and their ports within the daemon** | Chosen: `DataServices`. |

The new instance reads the remaining folders as a restarted daemon would, and the executor is replaced. Drivers already treat that as a node that may have lost anything: they verify its output copies, and fetch or map what is missing.
So the coordinator needed no change. The node does not wait for its lost copies, which could take hours for a whole disk. It fetches them in the background, and a task fetches a chunk that it needs sooner.
Stuck threads stay behind with the old instance, and its store is closed so that they can delete or install nothing if they wake.
A stuck executor keeps its port, so its successor takes a spare one. The driver reads such a node's stages only through the daemon.

`DiskMonitor` probes each folder every 2 s with a synced write. Two errors in a row, or 30 s of silence while another disk answers, drop it. It returns after 30 s without an error, and after four times as long for each further failure.
A returning disk has blobs that were fetched again meanwhile. Both files stay until one has been verified.

Each folder has the node's label, and one with another's label, or with files and no label, is left untouched. The node remembers each folder's mount point, so it does not fill the system disk when a disk is not mounted.

## Cost and limits

In one run of `SeveralDisksTest`, an unmounted disk was dropped within 5 s and a hung one after about 30 s. Their copies were back within 3 s of that, and the jobs that they struck ran 24 maps, one for each copy of a chunk.

- A change of folders restarts the node's running tasks. So does a disk that fills, or has room again.
- The node's own folder has its logs and its lock. If that disk gives errors the node goes on, but it cannot start again, and if the disk hangs the daemon ends.
- A disk that is only slow is not dropped. Old files are not moved to an added disk, and a working disk cannot be emptied for removal.

`SeveralDisksTest` first allowed 5/4 of the maps that its first job ran, on half the rows in smaller chunks. That count varies with speculation: 30 were seen for 24 copies of chunks.
For 0.4.0 it allowed 3/2 of the copies, which was looser. It [now allows 5/4 of them](looser-tests.md).

**Tests.** `SeveralDisksTest`; `DiskMonitorTest` and `StoreFoldersTest` in `node`; `SeveralFoldersTest` in the shuffle; `DataDirsTest` in `cli`.
