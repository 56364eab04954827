# A setter that SQL calls through `java_method` changes the executor for other jobs

**Found by** a review of [the state that jobs share](../state-between-jobs.md).

**How it shows.** An SQL job that is allowed to run code sets a system property through `java_method`, and a later job reads that value.

**Cause.** Only programs have their own values of the JVM's static state. One task of an SQL job may serve several jobs.

**State.** Open, with [a script](../../known-bugs/java-method-changes-the-executor-for-other-jobs/README.md). No fix has been tried.
