# A save was confirmed although its tasks wrote to disks that the machines do not share

**Found by** testing of the clients and connectors, on two nodes that each had their own disk at one path.

**How it showed.** A save to an Iceberg table whose `write.data.path` was on that disk exited with 0, and left four of its eight files on each machine. So did a Python data source with `.save(path)`.

**Cause.** Only the files that the program's own process creates through Hadoop were checked. It creates none in those folders.

**Fix.** `SinkPaths` finds a write's `path` option and its table's data location. Before the tasks start, the nodes are asked whether they share the nearest folder of that path that exists. They are asked again before the write is confirmed, if the tasks have made a nearer one.

**Test.** `UnsharedSinksTest`, with a Python data source, and Iceberg's `CREATE TABLE AS SELECT` and `UPDATE`. It was seen to fail without the fix, where none of the three was refused.

**Cost.** One question to the nodes for each new local folder. A sink that takes an absolute path for something else is refused if that path begins with a writable local folder that is not shared. Give such a path a scheme.

**Limits.** Relative paths needed [a fix of their own](sink-with-a-relative-path-loses-files.md), and [other options are not checked](sink-with-a-folder-option-of-its-own-loses-files.md).
