# Open: A stuck task that may have side effects is awaited for ever

**How it shows.** A program's function blocks for ever in an action's last task, or in a write to a sink. Another run of the task would finish, but the job waits until it is cancelled.

**Found by.** A developer, while looking for hangs and needless failures.

**Cause.** Such a task never gets a speculative copy, and has no time limit.

**State.** Open. Nothing tells a stuck task from a long one. A copy would repeat its side effects, and a time limit would fail sound jobs. Stock Spark waits too, unless speculation is on. Other jobs go on meanwhile.

**For users.** Give a function's network calls a timeout, or cancel the job.

**For 0.5.0.** There was no time for another attempt, because losses and wrong answers came first.

**Test.** `known-bugs/run stuck-task-with-side-effects-is-awaited-for-ever` is expected to fail.
