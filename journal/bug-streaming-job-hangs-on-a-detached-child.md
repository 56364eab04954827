# Open: A streaming job never ends if its script leaves a child with a session and an environment of its own

**How it shows.** A Python mapper starts a service with `subprocess.Popen(..., env={...}, start_new_session=True, stdout=DEVNULL)`, copies its two lines and exits with 0. The job stays running for as long as the service lives, and holds its core. Neither the limit of 20 seconds nor that of 10 minutes applies, because the script itself has ended.

**Cause.** The service still holds the script's stderr. `complete` in `spark/src/main/scala/carpool/spark/stream/ScriptRun.scala` joins the thread that drains it, without a limit. `watch` loops on `ProcessTree.killStrays`, which finds strays only by the variable `SCRIPT_RUN_ID`, and the service does not have that. The loop does not look for a cancellation either.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** A streaming job waits for a child that its script has started with a session and an environment of its own. Redirect that child's stderr too.

**Test.** `known-bugs/run streaming-job-hangs-on-a-detached-child` is expected to fail. [Its folder](../known-bugs/streaming-job-hangs-on-a-detached-child/README.md) has the full description.
