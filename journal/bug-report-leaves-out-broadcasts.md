# Open: The report leaves out most of the bytes that a broadcast join puts on the link

**How it shows.** On six nodes with their own executors, join 3M rows to a table of 200,000. As a merge join, the kernel counts 9.3 MB and the report 8.6. As a broadcast join the kernel counts 22.8 MB and the report 2.8. So the report shows the dearer plan as three times cheaper. The missing bytes are the table's rows, sent once to every executor, so they grow with the pod: 4 MB become 2.4 GB on 600 nodes. Spark chooses such joins without a hint.

**Cause.** The stage "to 1 partition(s)" is metered only as far as the driver. `RowsBroadcast` (spark/src/main/scala/carpool/spark/task/RowsBroadcast.scala) then hands the rows to Spark's own broadcast, which `ShuffleMetrics.measuredBytes` and `Accounts.of` (spark/src/main/scala/carpool/spark/driver/Accounts.scala) never see.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** The report leaves out a broadcast's bytes. Go by the link's bytes in `carpool status`.

**Test.** `known-bugs/run report-leaves-out-broadcasts` is expected to fail. [Its folder](../known-bugs/report-leaves-out-broadcasts/README.md) has the full description.
