# A failed SQL job left a password from `--set` in the nodes' logs

**Found by** the testing of this release's fixes.

**How it showed.** A job with `--set db_password=...` failed on a misspelt column or a bad cast. Its error and its own log were redacted, but `driver.log` and `executor.log` had the whole password.

**Cause.** Carpool and Spark both log the exception, whose message quotes the SQL, the plan or the value. A driver redacted nothing that it printed. An executor knew only the passwords of programs,
and it replaced its streams after Log4j had taken the plain ones.

**Fix.** Drivers and executors pass all that they print through `RedactedConsole` from their start. A driver learns a job's passwords before it plans the job.
A stage may serve several jobs, so its tasks carry the passwords of all the pod's unfinished jobs. The line that tells the daemon that the process is alive bypasses the redaction, which a password such as `live` would have garbled.

**Test.** `AwkwardValuesTest` draws values for each place of a parameter, in jobs and scripts, under each of the parser's settings. Without the fix it found them in the nodes' logs.

**Cost.** Once a process knows a password, it searches each line that it prints. A pool whose jobs have no passwords pays nothing.
