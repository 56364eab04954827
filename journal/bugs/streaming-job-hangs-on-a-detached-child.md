# A streaming job never ended if its script left a detached child

**How it showed.** A mapper started a service with a session and an environment of its own, and exited. The job ran for as long as the service lived.

**Cause.** The service held the script's stderr, which the task read to its end. Strays were found only by a variable in their environment.

**Fix.** `ProcessTree` also kills a process that is younger than the script and holds the script's end of its stdin or stderr. If one cannot be killed, `ScriptRun` leaves those two pipes after 20 s. No output is lost by that, since only the relay writes to the pipe of stdout.

**Test.** `StreamTest.aDaemonWithAnEnvironmentOfItsOwnIsFoundByThePipeThatItHolds`. No test has a child of another user.

**Cost.** A script's input is written by another thread, 64 KB at a time. A child that cannot be killed keeps a thread of the executor until it ends.
