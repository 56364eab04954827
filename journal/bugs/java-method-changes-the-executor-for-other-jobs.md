# A setter that SQL called through `java_method` changed the executor for other jobs

**Found by** a review of [the state that jobs share](../state-between-jobs.md).

**How it showed.** An SQL job that was allowed to run code set a system property through `java_method`, and a later job read that value. The driver, which evaluates a query over `VALUES`, had the same flaw.
A script's process was handed on after such a call, if a view or a permanent Hive function hid it. A jar could change the defaults of ICU, of Commons Lang 2 and of Jackson's writers.

**Cause.** Only programs had their own values of the JVM's static state, and a script's calls were known only from its text.

**Fix.** `JavaCalls` runs each call of `java_method`, `reflect` or `try_reflect` with its job's own values and working folder. Spark's own functions keep the pool's values, so the job can still share scans.
In a script's process it notes the call, and that process then serves no other job. `OwnRegistries` separates those libraries' defaults. [Other static fields](code-changes-a-librarys-static-field-for-other-jobs.md) are still shared.

**Tests.** `OneExecutorTest.aPropertyThatSqlSetsIsSeenOnlyByItsOwnJob` and `noLoginOrRegisteredNameReachesTheNextJob`, and `SqlGuardsTest.aProcessIsNotHandedOnAfterCodeThatTheScriptDoesNotName`. The first two were seen to fail without the fix.

**Cost.** A driver now starts with the Java agent. The first such call in a process makes the changes that a first program makes, which take over a second. A process keeps the values of the 256 jobs that called last.
