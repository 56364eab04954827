# `rotate-secret` in a copy of a pool's folder left the old secret in force

**How it showed.** A pool ran on one host, and its folder was copied without `nodes/` and `run/`. `rotate-secret` in the copy said that the secret was replaced,
but changed only the copy's files. `down` there reported success too, and every other command said that the pool was down.

**Found by.** A tester of the operator's tools.

**Cause.** The command did not check that its folder was the original. A copy knew of the pool's processes only through the records in `run/`.

**Fix.** `rotate-secret` is refused in a folder from which `up` would be. A copy also looks for the processes of the folder that its `home` file names,
so it serves as a client while they run, and `down` there is refused.

**Test.** `LocalPoolTest.aCopyWithoutTheRecordsOfProcessesKnowsThatThePoolRuns`, and `RotateSecretTest`.

**Cost.** None.
