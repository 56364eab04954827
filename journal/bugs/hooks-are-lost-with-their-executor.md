# Open: a job completes although an executor was lost before its tasks' shutdown hooks ran

**Found by** the testing of programs' tasks.

**How it shows.** An executor was killed between a `foreach` and its program's end. The job completed with 500 of its 1,000 rows, because only a hook would have flushed the rest.

**Cause.** A hook cannot be run anywhere else, and nothing tells one that holds rows from one that only frees threads. The driver now notices the loss, and says so in the job's log.

**Test.** `known-bugs/run hooks-are-lost-with-their-executor` is expected to fail. [Its folder](../../known-bugs/hooks-are-lost-with-their-executor/README.md) says why the job is not failed.
