# The half of a line that a paused writer had flushed was loaded as a row

**Found by:** testing of suspected losses.

**How it showed.** A writer had flushed `23` of the number `2345`, and the table got 23.

**Cause.** The loader noticed a local writer only if the file changed during the load.

**Fix.** `LocalWriters` looks in `/proc` for a process that has one of the new files open for writing. The load is refused unless that file ends with a newline. Linux does not show another user's or another machine's writers, and nothing tells their files from finished ones.

**Test.** `ListedValuesTest.aFileWhoseWriterIsInTheMiddleOfALineIsRefused`.

**Tried or rejected.** Requiring a last newline of every file would refuse many whole ones. Refusing every open file would refuse a log whose lines are all whole.

**Cost.** Each local load lists the open files of the processes that it can see.
