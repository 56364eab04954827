# Open: A job that fails on full disks keeps them full, so the next load is refused even when no table is left

**How it shows.** Three nodes have 40 MB each, and a table of 19 MB loads. One runaway query fills the disks with map outputs and fails. Drop every table. With no job running, `stages/` still holds 88 MB, and the same load now exits 1 with "give the nodes more disk or drop a table". The documented nightly routine begins with a load, so one bad job stops the following night. No message names the cause.

**Cause.** `NightRunner.admit` (spark/src/main/scala/carpool/spark/driver/NightRunner.scala) keeps the stages of the last night's failed jobs until another night has ended. They count against the same `Disk` budget (node/src/main/java/carpool/node/Disk.java) as chunks and outputs, and nothing evicts them.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** A job that fails on full disks keeps them full, so the next load is refused. Run any small job, which sweeps them.

**Test.** `known-bugs/run failed-job-keeps-the-disks-full` is expected to fail. [Its folder](../known-bugs/failed-job-keeps-the-disks-full/README.md) has the full description.
