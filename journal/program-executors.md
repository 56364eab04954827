# Executors that end with their program

## The problem

All jobs shared one executor on each node, and about 60 patches of Spark, Hadoop and the JDK made it look private to each. [That list](state-between-jobs.md) could never be complete, and six open bugs came from it: a library's static field, a relative path on another thread, threads that outlived their job, hooks that were lost unnoticed, native libraries, and `deleteOnExit`. A JVM cannot stop a thread or unload a library, so only its end could fix them.

## What a JVM costs

A prototype ran one jar's window over two million rows on three small nodes. The host was busy, so these are CPU seconds of all executors together.

| | Shared executors | Own executors |
|---|---|---|
| First run | 15.4 s | 18.6 to 23.4 s |
| Later runs | 2.0 to 3.6 s | 18.0 to 21.4 s |

That is about 5.5 s on each node for each program: nothing beside a large job, but too much for a night of small scripts. As built, an executor that has run one trivial task has used 4 to 5 s of CPU and has 355 MB resident, of which the class archive is shared.

`-XX:ArchiveRelocationMode=0` is what shares that archive. By itself it saves 105 to 135 MB in every Spark process. Its cost is that the archive's address is no longer random.

## Which stages get which executors

| Option | Why not |
|---|---|
| Own executors for every program | Each Python script and each SQL script would pay 5.5 s on every node |
| Own executors for every job that has a jar | A night of Iceberg scripts would pay the same |
| Shared executors for all jobs with equal jars | Two runs of one jar would share static fields and hooks, which is the bug |
| Choosing by a job's submission | A script can add a jar, create a Hive function or change Hadoop's settings as it runs |
| **Choosing for each stage, from its job's files and from the objects that are packed for it** | |

`ExecutorChoice` lets a stage share a JVM only if all its code is known. A shipped jar counts as a library by its published name, and any object in the stage from outside those libraries' packages overrules that (`JvmState`). An unknown jar, even a JDBC driver, costs its job the start of its own executors, and never an answer.
Jobs that share library executors share one class loader for the jars, so Delta Lake's programs no longer take turns.

An SQL job's `java_method` runs in executors of that job. The driver evaluates some calls itself, as over `VALUES`. Turning such jobs into scripts would have changed their outputs, so the driver sends each of those calls to one of the job's executors (`JavaCalls`).

## Memory

| Option | Why not |
|---|---|
| A fixed reserve, taken from the resident's heap | Every night of plain SQL would spill sooner, and a jar that had the node's whole heap would get a small part of it |
| Replacing the resident by a smaller one while programs run | It ends other jobs' tasks, and loses their compiled code |
| **Heaps that follow the tasks** | It is not a hard limit: see below |

A node runs no more tasks than it has cores, in all its executors together. So an executor needs much memory only while it holds cores, and only its idle size is admitted: 350 MB each, within a quarter of the node's memory. `SharedMemory` does the rest, and only on a node that has several executors:

- Spark gives each of N tasks at most an Nth of its memory. For each task of the node's other executors it is given a stand-in that holds one byte, so sorts and hash tables spill as they would in one JVM.
- An executor that has been idle for 2 s collects twice with `MaxHeapFreeRatio` lowered. In a trial with 60 MB of live objects, a heap of 1,797 MB fell to 455 MB. Without `-XX:+UseAdaptiveSizePolicyWithSystemGC` it stayed above 1,600 MB.
- A busy one that is over its share keeps that ratio. In the same trial its heap stayed at 753 MB and not 1,942 MB, and it allocated no slower.

A first idea was to limit each task of a program to one core's share always. A task that cannot spill would then have failed where it had run before, alone on its node.

**What is not bounded:** objects that users' code keeps in several executors at once can add up to more than the node has, where one JVM would have thrown `OutOfMemoryError`. The kernel then kills an executor, and its tasks are run again.

## Admission

A set of executors is admitted for the whole pod, by its smallest node. Admission by node can deadlock, since a coded map needs all its holders.
Admitting whole programs in `ProgramSlots` was the first plan. But a program's need is not known when it starts, and a notebook would hold a small pod's only place for days. So `ExecutorSets` admits a set when a stage first wants it, and an idle set gives way to one that waits, with its hooks run. A jar's set [does not give way](bugs/idle-jar-loses-its-static-fields.md). A busy set is never ended, so on a pod with a node of under 2.8 GiB two jars run one after the other.

A task counts as queued only once its node has the executor. Otherwise the wait would exclude the node, as one whose tasks do not start.
When a task ends, Spark offers its core to the same executor only, so one job could keep a node for ever. On a node with several executors all are asked.

## Starting and ending

The driver sends each daemon the whole list of executors that it wants there, and only while one is starting or stopping (`ExecutorOrders`). A lost message or a restarted daemon then needs no special case. ZooKeeper could have carried the orders, but not the answer that the hooks have run. A crew's daemon got a port for them.

A daemon never restarts such an executor, since the driver must know of every loss. A shell outside the daemon's session kills everything with the executor's tag if the daemon dies (`TagGuard`). A new driver's orders replace the old one's, which kills its executors.

Spark's executors pass broadcasts to each other, which would have needed a range of open ports. Each node's twelve are all in use. So a program's executor does not tell the driver what it holds (`UnlistedBroadcasts`), and fetches broadcasts from the driver. That puts no more bytes on the link, but they all leave one node.

## What went

`BytecodePatch` went from 107 entries to 44. With them went `OwnStatics`, `OwnRegistries`, `OwnSecurity`, `OwnJdbcDrivers`, `OwnTimers`, `OwnCommands`, `OwnShutdownHooks`, `SettingsTurns` and `JdkBridge`. Jobs that share an executor still have their own `SparkEnv` settings, file systems and `SparkFiles`, since Python and SQL can reach those.

## What went wrong on the way

- Every executor at first counted as having hooks, so any lost executor failed its jar. The hook was our own, inside Scala's wrapper, whose class tells nothing. A library's hook in that wrapper still counts.
- A restartable program was at first failed as a fault of its pod, which a pool of one pod does not retry. It now starts afresh, as after a result that came out differently.
- A script that ships a jar of its own needs its executors for every stage, even those that call no function of that jar. `ResumedScriptTest` runs four such scripts on a pod with room for two, and they take turns: a wave took 4 to 7 minutes on an overloaded host.

## Left for later

- Executors start when a stage first wants them. Starting them beside the program's own process would hide about 4 s.
- A task's process ends with its driver, as the program's own does.
