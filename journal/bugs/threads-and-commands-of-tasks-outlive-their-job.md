# The threads and commands that a jar's tasks left running outlived their job

**Found by** the testing of clients and connectors.

**How it showed.** A task started a `Timer` that wrote a client's state to a file every second. Monday's job completed, and its timer went on writing over what Tuesday's job wrote there.

**Cause.** All jobs share an executor, and nothing there ended what a program had started.

**The first fix.** After a program's shutdown hooks, `ProgramEnd` ends what is certainly that program's own. It stops no thread.

- `OwnTimers` cancels the work of a `Timer` or a scheduled executor if the class of that work is the program's. Other work on the same timer goes on.
- `OwnCommands` closes the input of each command that the program's own classes started, and waits up to 10 s. It then stops those that are left, with their descendants, and the job's log says so.
- From then on an exception in one of the program's threads, which may have been reading such a command, no longer ends the executor.

**A bug of the fix.** The testing of that fix found that a thread which started after the program's end, such as a pool's replacement worker, still ended the executor when it wrote to its stopped command.
Only the threads that existed at the end had been given a handler. The executor's default handler now judges each failure. The same test has such a thread, and failed without this repair.

**Failed attempt.** A trial outside the pool interrupted threads that wrote five times a second. One that returns on `InterruptedException` stopped, and one that ignores it went on.
One that restores its flag, as is often advised, no longer slept and wrote without pause. That takes a core from other jobs, so threads are not interrupted.

**Not built.** Making the JDK's calls fail for an ended program could break a shared class that is being initialised. Replacing the executor would follow most programs that use S3 or Iceberg, whose libraries leave idle threads too.

**Fix.** A job with JVM code has [executors of its own](../program-executors.md), which replaced all of the above. The daemon sends them SIGTERM, gives their commands 10 s, and kills all that has their `ProcessTag`.
In a shared executor, `ProgramEnd` kills the commands that a Python worker or `pipe` has detached.

**Tests.** `OneExecutorTest.theThreadsTimersAndCommandsOfTasksEndWithTheirJob`, and `ProgramExecutorsTest.noProcessOfATaskOutlivesItsDriverOrItsDaemon`.

**Cost.** A program that leaves a command running ends 10 s later. As in Spark, rows that only a later tick of a timer would have sent are not sent: flush them in the task or in a hook.
