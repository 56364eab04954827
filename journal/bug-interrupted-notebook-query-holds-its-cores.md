# Open: A notebook's interrupted query goes on running, and the night's jobs wait behind it

**How it shows.** A notebook runs a `groupBy` over a slow function, and calls `spark.interruptAll()`. The cell ends at once, but the function is still being called 20 s later, with over an hour of rows to go. Closing the session does not stop it. A small SQL job then has not ended after 45 s. The same function with no shuffle after it stops at the interrupt. The only cure is to cancel `connect`, which ends everybody's sessions.

**Cause.** `Actions.run` in spark/src/main/scala/carpool/spark/app/Actions.scala releases only the action's last stage when its thread is interrupted. The stages before it stay in `Actions.recent`, so they stay claimed, and `StageRuns.release` in spark/src/main/scala/carpool/spark/driver/StageRuns.scala never cancels them.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** A notebook's interrupted query runs on. `carpool cancel connect` stops it, and ends every session.

**Test.** `known-bugs/run interrupted-notebook-query-holds-its-cores` is expected to fail. [Its folder](../known-bugs/interrupted-notebook-query-holds-its-cores/README.md) has the full description.
