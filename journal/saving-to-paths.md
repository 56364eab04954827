# A save to a path that is whole

**The problem.** A save that changes a folder takes many renames. A kill between two of them left a partition with no files, and the next run deleted both of its
versions with the staging folder. Two saves could also mix their renames. Hadoop's file systems offer one atomic step, a rename, and no lock.

| Option | |
|---|---|
| A lock in ZooKeeper | It stops neither a paused holder nor a second pool, and does not say how far a dead holder got. |
| Finish an interrupted commit | It cannot mend a rename that keeps failing. Someone who saw the save missing and repeated it would get its rows twice. |
| **A lock and a stored plan in the file system, and undo** | The next save waits 20 s if another job died holding the lock. |

## The commit

1. The prepared files are synced.
2. The commit makes a folder of its own in the lock, `.carpool-commit…`, and holds the lock if it then finds no other there (`CommitLock`). The lock lies where the staging folder
   does: in the target, or beside one that is made or replaced whole. A commit gives way to the locks above it, and waits for those in the folders that it changes.
3. It checks the journal, the save's mode, and that none of its files has been removed. It moves them into its folder.
4. It stores its renames there (`CommitPlan`), and makes them. Each moves a file or folder between the target and the commit's folder, so one look tells whether it was made.
   The save has happened with the last of them. `_SUCCESS` follows.
5. It syncs the changed folders, and deletes the plan and then the old files.

Whoever renames the commit's folder stops the commit, since all its further renames fail, and then settles it by the plan. The driver does that when the program ends or is lost, and so does the job's next try. Another job does it after 20 s
without a heartbeat. So a folder in which someone has seen all of a save keeps it, and any other goes back to what it was.

An undo removes only the files that the plan names. If another tool has written where old files belong, they are left in `.carpool-kept-…`.

`InterruptedSaveTest` kills each kind of save at each of its steps, kills the recovery too, and overlaps each pair of saves at each step. It runs on a local folder, partly through
Hadoop's generic calls. Three kinds of save were also killed and overtaken at each rename on a small HDFS, by hand. Neither can show a real power loss, and no object store was tried.

## What is left

- Between a kill and the undo, another tool can find a part of the save. So can a program that asks whether a path exists or uses `open()`: see [that bug](bugs/other-tools-see-half-of-a-killed-save.md).
- A sink that does not commit through Hadoop is not checked for a shared file system.
