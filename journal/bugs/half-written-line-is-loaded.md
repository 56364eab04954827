# The half of a line that a paused writer had flushed was loaded as a row

**Found by:** testing of suspected losses.

**How it showed.** A writer had flushed `23` of the number `2345`, and the table got 23.

**Cause.** The loader noticed a local writer only if the file changed during the load.

**Fix.** `LocalWriters` looks in `/proc` for a process that has one of the new files open for writing. The load is refused unless that file ends with a newline. Linux does not show another user's or another machine's writers, and nothing tells their files from finished ones.

**Test.** `ListedValuesTest.aFileWhoseWriterIsInTheMiddleOfALineIsRefused`.

**Tried or rejected.** Requiring a last newline of every file would refuse many whole ones. Refusing every open file would refuse a log whose lines are all whole.

**Why an unseen writer seemed beyond any fix.** A paused writer's file has the same bytes, size, times and mode as that of a writer which has closed it at that point. So only the kernel could tell them apart.
It shows a process's descriptors only to that user and to root. A read lease fails while a file is open for writing, but only the file's owner may ask for one. `/proc/locks` lists only writers that lock, and inotify only later events. None of these sees another machine.
Waiting proves nothing, since a pause has no bound. Once the writer goes on, the next append refuses the changed file, and a sync corrects the row. [A later fix](half-written-line-of-an-unseen-writer-is-loaded.md) uses the lease where it can, and otherwise asks.

**Cost.** Each local load lists the open files of the processes that it can see.
