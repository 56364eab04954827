# `restart` from another shell took away the pool's environment variables

**Found by** the testing of the operator's tools.

**How it showed.** A pool was started with `CARPOOL_DASHBOARD_USERS`. After a `carpool restart` from a shell without it, the dashboard refused those accounts.
The nodes lost every other variable too: their heaps, `CARPOOL_CLASSPATH`, `CARPOOL_KEEP_RUNS`, and those that programs read. A node from `add` or `replace` never had them.

**Cause.** On one host, these commands start the daemon themselves, and gave it only their own environment.

**Fix.** The new daemon gets each variable that the command lacks from the daemon that it replaces, or else from another that runs on the host (`Startup.inRunningPool`).
A variable that the command has prevails, so a restart can still change a setting. `up` and `node` give just their own environment, as the guide says.

**Not chosen.** A file in the pool's folder would put the passwords among the variables on disk, and into every client's copy of that folder.

**Test.** `RollingRestartTest.theNodesKeptTheVariablesThatTheRestartDidNotSet`. On real pools, a restarted node and an added one lacked the variables without the fix, and had them with it.

**Cost.** A restart no longer removes a variable. Give it an empty value, or use `down` and `up`.
