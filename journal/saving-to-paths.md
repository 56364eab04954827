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

## What a user sees of a save

Files for a path, a DataFrame's or those of an RDD's `FileOutputFormat`, are prepared in a hidden folder `.carpool-staging-…` in the target or beside it, and are then
moved into place. On HDFS, and on a local or mounted file system, they are synced first. So are the files that Delta Lake or your own code writes through Hadoop. `spark.sql.sources.commitProtocolClass` can name only Spark's default.

- **A save happens wholly or not at all.** One that is killed while it moves its files is undone before its job is reported as failed, unless that file system needs a jar that the program ships, or a setting that its code makes. Then it is undone by the next save to that path,
  or by a program that reads it or a folder above it with Spark. Until then `load` refuses those paths, and the old files lie in a hidden folder `.carpool-commit…`. **Do not delete that folder.**
  If another tool has written in their place meanwhile, they are left in `.carpool-kept-…`, and the job's log says so.
- **Other tools should wait for `_SUCCESS`.** As with Spark, they can see a part of a save while it commits, or until a killed one is undone. A save takes the target's `_SUCCESS` away before it
  changes anything, and puts it back when the target is whole.
- **Saves to one path take turns to commit.** The result is that of running them one after the other, or one fails and changes nothing. An append fails if an
  overwrite commits while it runs. Of two saves to a new path in the default mode, or of RDDs, the later one fails.
- **A save follows no symbolic link inside its target.** One that would have to is refused: save to the folder that the link leads to. Nor does it undo another user's killed save.
- **On an object store** a rename copies each file, so a commit takes longer, and is undone file by file. The job ends only after that, unless the store does not answer for 30 s, which the job's log then says. These promises hold there as long as no program is paused for 20 s in its commit, and the store
  ends a killed program's copies within 10 s. Any file system other than a local one or HDFS is treated as an object store.
