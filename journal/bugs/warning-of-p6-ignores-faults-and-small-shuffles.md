# The warning about P6 showed after a fault, and was missing for small shuffles

**Found by** the testing of the core.

**How it showed.** A coded job that ran while a node was down was warned that it had broken P6, which holds only without failures. A forced run that broke P6 with under 1 MB got no warning, although the guide promises one.

**Cause.** Only repaired frames counted as a fault, and a node that is down from the start needs none. The warning also had a floor of 1 MB.

**Fix.** The driver gives no warning if it resumed the job, or if its pod lacked a node during the try (`FaultLog.hadFailedNodeSince`). A node that only lags does not count, since P6 must hold on an overloaded host.
`run` prints the driver's warnings, and no longer works them out again. The floor is gone.

**Tests.** `OverloadedHostTest.aLostNodeSuspendsP6EvenForJobsThatStartLater` and `CodingRulesTest.aCodedStageThatBrokeP6WithoutAFaultWarns`.
On a real pool, a job that sent 24 times its load of 263 bytes got no warning without the fix. With it, the job was warned, but not while a node was down.

**Cost.** Small jobs with a forced `--coding` now print a warning.
