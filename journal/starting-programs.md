# Starting programs sooner, and more at once

**The problem.** Two nights of ten small scripts took 73 and 61 s on four nodes, where one warm Spark took 13 and 7 s, and they sent 755 and 708 MB. A tiny PySpark job took 9 s.
A driver ran four programs at once, in no particular order.

## Where the time went

One profile of each, with the class archive, on a busy host. Figures are CPU seconds of the program's JVM.

| | Tiny PySpark job | Script of three statements |
|---|---|---|
| All | 8.2 | 14.2 |
| Connecting to ZooKeeper | 0.8 | |
| Bytecode patches, and the JVM's own thread, which mostly applies them | 0.7 and 1.0 | 1.3 for that thread |
| Calls of the metastore, with Hive's start | | 2.2 |
| Loading classes | 0.9 | 2.0 |
| Compiling | 0.6 | 2.1 |

No part stands out. It is the cost of a cold JVM, so the floor is a warm Spark's time, and only a process that has already run something comes near it.

| Option | Outcome |
|---|---|
| Put Hive, Curator and Javassist in the class archive | It could save only a part of the class loading. Not built. |
| Start the JVM in advance, and only load classes | It leaves the first context and the first query, which are over half. |
| Run all scripts as sessions of one process | One script's crash, heap or UDF would be everyone's, and a try could not be killed alone. |
| Hand a finished script's process to the next job | **Chosen.** Each job still has a process to itself, and a new Spark context. |
| Start one process in advance, which runs a query of its own | **Chosen too**, for PySpark jobs, whose processes were [at first](python-programs-take-turns.md) never handed on. |

Spark, Hadoop and Hive keep some settings and classes in static fields: the login user, the file systems that jars provide, the place of `hive-site.xml`. So a process serves only jobs with the same
jars, XML files, static settings, heap and working folder (`ProcessKind`). It is not handed on once a user's function or `java_method` may have run in it, nor after 20 scripts. The spare is only for jobs that
bring none of those. A site whose every job ships `core-site.xml` therefore gains for its scripts, but not for PySpark.

The check for PySpark also imported the whole package. It now reads only its version.

## Where the bytes went

The guess was Iceberg's jar of 48 MB, and it was right. Each program's process fetched it, and each executor that did not hold it fetched it again once the store had collected its borrowed copy.
`ShippedFileCache` keeps files of 4 MB or more, by digest, beside each driver and executor. Each job still unpacks a copy of its own, and hashes it after each task.

## More programs at once

`ProgramSlots` gives out places by priority. Sorting the queue was not enough: each program joined it when its own look at the journal had ended, so the first to arrive took the free places. A night's programs now join together.

The first rule gave each node the programs that fit in its page cache's share. A standard node of 3 GB has no room for one, so on one host nothing changed. The memory that no node claims on the driver's machine now counts too.

On another machine a program is a child of that node's executor, and its pipes lead through Spark's own connection. A child of the daemon would outlive executors, but needs a new protocol, and the code that guards a process tree is in the `spark` module.
The price was that the program ended with that executor, so only scripts and restartable programs went there. All programs have since [moved under the daemons](programs-outlive-their-driver.md).

## What it gained

The same two nights, once before and once after, with all 19 tables equal to stock Spark's both times. The host was far busier the second time, so compare each time only with stock Spark's beside it.

| | Before | Stock Spark | After | Stock Spark |
|---|---|---|---|---|
| First night | 73 s, 755 MB | 13 s | 113 s, 224 MB | 60 s |
| Second night | 61 s, 708 MB | 7 s | 69 s, 30 MB | 27 s |

The bytes are the file cache's gain. The time went from 5.6 and 8.7 times Spark's to 1.9 and 2.6 times, but one run on a starved host is weak evidence, and the changes were not timed one by one.
Within the second run, the first step took 58 s in new processes and 24 s in reused ones on the next night, when the executors were warm too.

The tiny PySpark job was not timed with a spare process. The spare's rehearsal does not go through the code that ships stages, which took about 0.8 s of CPU in the profile, so that is the next thing to warm.
