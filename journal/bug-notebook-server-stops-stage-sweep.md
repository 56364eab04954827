# Open: While a notebook server runs, the stage files of failed jobs are never deleted

**How it shows.** A job fails after its shuffle, and a later night with other jobs completes. Normally the failed job's files then leave every node's `stages` folder within seconds. With an idle `carpool connect` open, all 12 MB are still there 45 s later, and nothing will remove them while anyone is connected. Each failed or cancelled job adds its whole shuffle. Those files count against the nodes' disk budgets, so the small nodes fill first, and `carpool drop` cannot free them.

**Cause.** `NightRunner.readJournal` and `NightRunner.admit` in spark/src/main/scala/carpool/spark/driver/NightRunner.scala sweep only when every job of the whole pool is finished, and the server is an unfinished job. `StageRuns.sweep` in spark/src/main/scala/carpool/spark/driver/StageRuns.scala also does nothing while any stage is claimed, as a notebook's recent and cached stages always are.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** While a notebook is connected, failed jobs' stage files stay on the disks. Disconnect when the disks run short.

**Test.** `known-bugs/run notebook-server-stops-stage-sweep` is expected to fail. [Its folder](../known-bugs/notebook-server-stops-stage-sweep/README.md) has the full description.
