# A metastore service that was killed in a rename left a table with no rows

**Found by** trying a limit of [the first fix](killed-rename-empties-a-lake-table.md).

**How it showed.** Hive's service was killed during `ALTER TABLE scans RENAME TO archive`, just after it had moved the folder. When it was back, `scans` counted none of its 3,000 rows, with status 0.

**Cause.** `Renames` left no note with a service, on the assumption that a service finishes its part.

**Fix.** It leaves the note with a service too, for tables and for partitions. The next job that uses the table asks the metastore, and moves the folder to the name that it has.

**What the plain fix got wrong.** A service outlives its client. It may work for minutes between its move and its commit, if the table has many partitions, and answers other clients meanwhile. A reader that moved the folder back would then leave the new name empty for all other engines.
So the client also leaves a second note until its call has ended, in any way but a timeout. While that note is there and the folder is away, a reader fails and names both folders. If the service commits after all, the next reader only removes the notes.

A service also moves folders with its own rights. A client that cannot reach or write the database's folder renames without a note, as before.

**Tests.** Three in `RenamesTest`. The two about a service that has died or is silent were seen to fail when a service gets no note.

**Cost.** With a service, a lookup of a managed table now looks for one or two files, and a lookup of a missing table makes two more calls. The renames of one database take turns. If client and service die together, a person must move the folder back.

**Limits.** Other engines do not know the notes. A proxy that closes the connection looks like a dead service, and so does a timeout if Hive's client then repeats the call and gets an answer.
