# Open: `carpool reference` fails for a program that has removed the files which it read

**How it shows.** A program rewrites a table from itself, and is complete with the right rows. `carpool reference` exits with 1, and says that the rows are gone. It also exits with 1 for a program that has deleted a path which it read, whose RDDs read files that have since changed, or that has made many hundreds of changes to one table.

**Cause.** The pool frees a table's chunks when they are replaced, and the job's record keeps at most 256 kB of what the program saw.

**State.** Open. [An earlier fix](reference-differs-for-programs-that-use-their-tables.md) covers the rows that a program saved itself, and made the other cases fail with a message. Keeping every chunk that a job has read was rejected, since dropping a table would then remove no rows.

The limit was once about a hundred changes, since each recorded version of a table repeated its schema and all its segments' ids. A version now leaves out what it shares with the one before (`ProgramReads.compacted`, tested by `ProgramReadsTest`). That added two fields to the job's record. Deleted and changed files have no fix but to keep a copy of them, which was rejected for the same reason as the chunks.

**For users.** The job's own result is not affected. To check such a program, have it save under another name.

**An attempt for 0.5.0.** `TableSnapshots.releaseUnused` kept a night's snapshot of a table while the program that had changed it was complete, and `Replay` looked there for segments. The reference of a program that rewrote its table then exited with 0. But the pool's files grew from 6 MB to 16 MB, with the job's output, and the replaced rows stayed.
A node can evict a stage, but not a chunk. So the pool could refuse the next load for the sake of a check, and rows that a program was written to erase would remain. The change was not kept. It would need a time limit, and a release when the table is dropped or a disk needs the room.

**The fix for rewritten tables** has those limits. When a night ends, `TableSnapshots` keeps only the segments that a complete program read and replaced, under a name that no night has, so that no retry reads them. They go after a day, when the job runs again, or when anybody removes more rows from the table.
All such rows together may take a hundredth of the pool's disks, and larger ones are not kept. Keeping them for as long as the output would double the disk of every table that is rewritten each night, and erased rows would stay without limit.
`TableSnapshotsTest.rowsThatACompleteProgramReadAndReplacedStayForItsReferenceUntil` and `TableChangesTest.aProgramThatRewritesATableFromItselfHasAReference` test it.

**Still open** are deleted and changed files, large tables, and a record of over 256 kB, which could be stored as a blob.

**Test.** `known-bugs/run some-programs-have-no-reference` is expected to fail. [Its folder](../../known-bugs/some-programs-have-no-reference/README.md) has the full description.
