# A save commits only what its tasks reported

## The problem

The pool may run two attempts of a task at once, and has no commit coordinator. A save relied on Hadoop's committer to keep the attempts apart. Only a `FileOutputCommitter` does, and [with any other a stopped copy cut a file short](bugs/save-with-an-s3a-committer-loses-rows-to-a-speculative-copy.md). Nothing looked at the files before they were committed.

## The options

| Option | What speaks against it |
|---|---|
| Refuse other committers | Azure's and Google's stores have one by default, so every save there would be refused |
| Use them as they are meant, through Spark's `PathOutputCommitProtocol` | They complete their uploads at the final path, and our commit needs the files in a staging folder. Each would need its own proof |
| Overrule the factory, and go on using the committer's folders | A format or a setting may name a committer too. The folders are named by an attempt's number, which recurs under a new driver. They also lie inside the output, where a late attempt can make them again |
| **Give each attempt a folder with a random name, beside the output** | A committer's own work for single tasks is not done |

The last was built for DataFrames, which covers Hive's SerDe tables too. The format's committer still begins and ends the job if it is a `FileOutputCommitter`, so `_SUCCESS` and Parquet's summaries are written as before.
An RDD's output format asks its committer for the folder, so those saves take the third option. A format of an RDD that brings a committer of its own keeps it, and its files are not checked.

## The check

When a task has closed its files, it lists its folder and reports their lengths. For a save that is listed in the job's output, the bytes that the writer wrote take their place. `StagingFolder` compares them under its lock, in the listing that it already made to count the files.
So a file that something changes between the task and the commit fails the save, and the target stays as it was.

Digests would also catch a change that keeps the length, but would read every file back over the link. `carpool get` checks those of a listed save.

The check costs each task one listing for each folder that it has written. No rows are read or sent for it. That was counted from the code, and not timed.
