# Open: After a driver is lost, the report drops the bytes already sent, and claims a gain of thousands

**How it shows.** On four nodes a job at r=2 reports 13.9 MB shuffled and a gain of 3.0. Run it again, and kill the driver once 10 MB have crossed the link. The job completes with the right rows, and the kernel counts 19 MB. The report says 41.0 MB uncoded, 354 B computed, 17.8 kB shuffled and a gain of 2299.53x. Nothing says that its figures are partial. They go into the night's total and its history.

**Cause.** `ShuffleMetrics` lives only in the driver's memory, and `Submission.finish` (spark/src/main/scala/carpool/spark/driver/Submission.scala) writes it to the journal when a try ends. The next driver starts at zero. `StageRecovery.finish` (core/shuffle/src/main/java/carpool/shuffle/coordinator/StageRecovery.java) lets the old rounds end, but ignores what they sent. `LoadForecast.add` still counts the reused outputs' uncoded bytes in full.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** After a driver is lost, the report omits the bytes sent before, and overstates the gain. Ignore that job's figures.

**Test.** `known-bugs/run report-forgets-bytes-after-a-new-driver` is expected to fail. [Its folder](../known-bugs/report-forgets-bytes-after-a-new-driver/README.md) has the full description.
