# A notebook's server kept a copy of every version of a file that it had read

**How it showed.** A notebook read files that kept changing. Each version was loaded as another `_files_…` table, and none was dropped.

**Found by.** A developer, while comparing programs with stock Spark.

**Cause.** Those tables were dropped only when a program ended well.

**Fix.** A server keeps the latest copy of each path. It drops an earlier one once no plan and no stage refers to it, which `FileCopies` learns from the garbage collector. It looks when it loads another version, and when it becomes idle.

**Test.** `FileCopiesTest`.

**Cost.** One full garbage collection of the server for each load, while it has an earlier copy. A notebook that reads one path with two schemas in turn may load it each time.
