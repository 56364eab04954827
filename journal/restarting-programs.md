# Starting a program again after it has written

Since then, programs [outlive their driver](programs-outlive-their-driver.md). What this page says of a lost driver now holds only for a lost node.

## The problem

A program that loses its node starts again from its first line, and so repeats its writes. We first tried to make that harmless. Each write
got a mark, made of a digest of its rows and a key of its query, and replaced an earlier try's write that had the same. Audits then found
wrong results, all with exit status 0:

| What happened | Why |
|---|---|
| A program that reads a value, adds one and overwrites it added two | No rule about appends can help: the second try read the first one's result |
| A rerun joined a running program, the driver crashed, and a table had 20 rows for 10 | The key of a query held the submission's id, which the rerun had changed |
| A restart deleted a confirmed append | A function read its watermark from `sc.addFile`, so two different writes had one key |
| A folder had `_SUCCESS` and 240,000 of 400,000 rows | Two tries shared Hadoop's `_temporary` |
| A try that woke from a pause deleted every data file | Its clean-up took its successor's files for an earlier try's |
| A script ran on beside its retry | Processes were found through their parents, and the killed JVM was the parent |

We reproduced the first, the fifth (`_SUCCESS` and none of 400,000 rows) and a process that outlived its driver. Two pauses in the middle of a
write did not give the fourth, which the audit got by cutting the node off.

Our wrong guess was that a better key would do. The key had been refined several times, each time for one program that broke it. Whether a
write repeats another depends on what the program means, which we cannot see.

## The options

| After a write, a program that loses its node | |
|---|---|
| Starts again, and we replace the writes that look repeated | The failures above |
| Starts again, and all writes are kept, as on YARN | Silently doubles rows |
| Starts again, and all its writes are held back until it ends | A program could not read what it wrote, and a database cannot be held back |
| **Fails and lists what it wrote, unless its user says that it is restartable** | A person must look, and the night may be late. P4 allows that. |

That rule first held only from a program's first recorded write. It now holds from its first line, since we cannot see every write
([bug-restart-repeats-writes-that-carpool-cannot-see.md](bugs/restart-repeats-writes-that-carpool-cannot-see.md)).

## The record

`ProgramState` is part of the job's record, so one transaction can check that a try is current and note its write. A new try is begun by a
transaction on the same record, which reads the list. So no write can fall between the decision to restart and the restart.

A change to one of the pool's tables is noted in the transaction that makes it, so it is never in doubt. Any other write is noted before it
starts and confirmed afterwards. A DataFrame's rows are computed before either, so a mistake in a function leaves nothing on the list.

We had to choose what counts as the same run. By name alone, Monday's failure would block Tuesday. By the whole job, mending the script
would repeat Monday's append unasked. So it is the name and the arguments. `--forget-writes` is there because `--restartable` alone would
force someone who has cleaned up by hand to allow automatic restarts too.

The second and third failures above were reproduced later, by one crash of a driver under two programs (`ProgramWritesTest`).

## Tasks that write

Not restarting a program was not enough. The task scheduler gave a late task a speculative copy, reran the tasks of a node that was only
suspected, and retried all the partitions that shared a task when one of them threw. Each could give JDBC its rows twice, with exit status 0.

| Option | |
|---|---|
| No speculation in any action's last stage, as in stock Spark | A slow node would hold up every `count` and `collect` |
| A list of the sinks that are unsafe | Any sink that is not on it silently doubles rows |
| **No repeats within a recorded write, unless the sink is known to be safe** | A sink with a sound commit protocol that we do not know fails needlessly when a node is lost |

`SideEffects` chooses a stage's `Reruns`, and `Dispatch` obeys. The known sinks are files, Delta Lake and Iceberg. Iceberg's tasks are started by Spark's own code, so `KnownSinks` knows them by the class of the write, where Delta Lake is known by its callers. `foreach` is not a recorded write,
so it gets only what Spark gives it: no speculation, but a rerun after a loss. A task's result is stored on its node like a map output, so
losing it before it is fetched also fails the write, although the rows were written.

## Seeing Hadoop's calls

| Option | |
|---|---|
| Wrap each file system, through `fs.SCHEME.impl` | Breaks casts to `DistributedFileSystem`, loses to the program's own settings, and misses `FileContext` |
| A Java agent that looks at every class as it loads | It would have to read Spark's 20,000 classes from their jars, and not from the class archive |
| **An agent that changes a few loaded classes** | `FileSystem`'s constructor tells it of each subclass. Only the program's own process is changed. |

The agent adds about 0.4 s of processor time to a program's start (2.0, 2.3 and 2.0 s against 1.7, 1.7 and 1.6 s up to its first session,
on a busy host), and the class archive is still used.

RDD saves have no hook either, so the same agent wraps `SparkHadoopWriter.write`. Testing that showed that such saves had never worked with
more partitions than tasks: Spark's commit coordinator is indexed by task, and a task of ours runs several partitions. The coordinator now
allows every commit, and for files the program's process commits the one run of each task whose result it got (`IsolatedTasks`).

## Fencing a file system

A check of the journal before a commit is not enough, since a process can be paused between the check and the act. So the file system does
the fencing (`StagingFolder`). A try changes the target only by renames out of its own folder, or into it in place of a delete. Its successor
takes that folder from it first ([saving-to-paths.md](saving-to-paths.md)). The folder is made once, before the check, and is not the staging folder, because a task that is still writing would
make that again. `StagingFolderTest` pauses a try before each of its steps in turn.

A program's own `delete` or `rename` cannot be turned into such a rename without changing what it means. It is checked against the journal,
and then against the clock in case the process slept while it waited. That leaves the instant between the last check and the call.

## Stopping the process tree

| Finding the processes by | Misses |
|---|---|
| Their parents | Python, once its JVM is killed |
| A process group of their own | Nothing much, but they would leave their node's group, by which operators pause and kill a node |
| A variable in their environment | `subprocess.run(..., env={})` |
| A PID namespace or a cgroup | Hosts that allow neither |
| **A tag in an unused resource limit** | Only a process that resets that limit |

A shell outside the node's group kills the tagged processes when its pipe from the driver closes. A node that is cut off has a live driver,
so the program also stops itself after 20 s without ZooKeeper, and a try on another node starts no sooner than 22 s after the takeover. That
wait is the price of never running two tries at once. A shorter one would let a slow election in ZooKeeper fail healthy programs.

## Threads

A jar's `main` runs on a thread of its own, which ends when it returns, because another thread may be waiting for exactly that. Python
already waited for its threads. But the test of that found that a table saved from a Python thread was silently lost. Such a thread has no
active session, so Spark took the default catalog from blank settings, and saved the table in its own catalog, which is in memory.

Our first way of waiting for a jar's threads listed them with `Thread.getAllStackTraces`, and the system test failed once in four runs. That
list can miss both a thread that is ending and the one that it has just started. Checking that no thread was started meanwhile did not
cure it. A thread dump, which the JVM takes at one instant, did. `ProgramThreadsTest` failed on both earlier ways.

## Results that are lost before the program has them

`chaos` wiped a worker's disk just after a task of `saveAsTextFile` had finished there. The task ran again, but its result names its own attempt, so it
differed from the accepted one. That voided the whole try, and a program that had written could not be started again. The failure was explicit, but it was needless, since
the program had seen none of the results. Now such a stage runs again under a new name, up to three times in all (`PodHost`). That is done only where its tasks may be repeated freely.

## Fine points of moving and repeating a program

A failure of its own ends the job at once. So does the loss of its node or its driver, because the pool
[starts a program's code a second time only if it is `--restartable`](../docs/python.md#when-a-program-is-started-again). Such a program also moves to another node, at most
three times, when it is killed or finds the disk full. Exit status 75 asks for the same. Any program moves if its node lacks the interpreter.
A program that moves takes its pod's driver along, so it first waits until no other program and no notebook's query is running there. Open notebooks then get new sessions.

- **The next night.** Another `--run-id` is new work, and is not refused. Without an id, a program with other arguments is new work, and one with the same arguments
  is the same run, even if you have changed its code. The last 1,000 runs that wrote under a job's name are remembered, for when you come back to one. A retry of an older one is refused.
- **While it is still running**, the same command joins it and starts nothing. With `--restartable` it also makes that run restartable. An
  edited program with the same arguments is refused, rather than stop one that has written.
- **A notebook's server** is always started again, since that repeats no statement. If it fails, as when one query exhausts its memory, `carpool connect` says why
  and starts another at the same address. Every notebook then needs a new session.

[A retry with the same `--run-id`](../docs/retries.md) keeps the programs that have completed, even if they are restartable, and from whatever folder it is given.
It cannot keep one that you have changed, one whose needed outputs have changed, or one whose output a later run has replaced. Nor can it if others have replaced the rows that the program saved to a table, and a job that needs it has yet to run.
Such a program runs anew if it is restartable or Carpool saw no write of it. Otherwise it is refused.

- If a program of the night has stopped halfway, `--forget-writes` and a newly given `--restartable` apply to that one, and repeat no complete program.
- A program that has written does not run again while one that needs it is running, kept or refused, since it might undo that one's writes.
- Without an id, a night that did not succeed is refused if a program has completed in it with the same arguments. If Carpool saw no write of that program, it holds up
  only a night with the same parameters. Mark a program that only reads as restartable, and it holds up none.

- A try that is killed may leave its staging folder until the job next writes to that file system. Spark and Hadoop skip it, and you may delete it
  when the job is not running: it never holds old files.
