# A failed SQL job leaves a password from `--set` in the nodes' logs

**Found by** the testing of this release's fixes.

**Open.** [Its description](../../known-bugs/failed-sql-job-logs-a-password-from-set/README.md) says how it shows, and gives the cause.
It is a sibling of [script-logs-a-password-from-set](script-logs-a-password-from-set.md). There has been no time to try a fix.
