# An append to an external table registers the files that a failed job of 0.4.0 left

**Found by** reading the limits that earlier fixes had recorded.

**State.** Open, with [a script](../../known-bugs/append-to-an-external-table-registers-unmarked-files/README.md) that writes such a file by hand. [Managed tables are safe](append-doubles-beside-files-of-its-own-process.md).

**Cause.** Release 0.4.0 names its files as Spark does. So they look like those that a Spark job has saved to the partition's path, or that a dropped partition has kept. Spark lets such files join the table.

**What was considered.** Refusing every file, as in a managed table, would stop the nights that append beside another tool's deliveries. The failed job's log of writes names the table, but not its partitions or files, and `--forget-writes` clears it before the append is repeated.
