# A sink lost its files if an option of its own named an unshared folder

**Found by** reading the limits that earlier fixes had recorded.

**How it shows.** A Python data source saves to the folder of `.option("folder", ...)`, which is relative or on a disk that the machines do not share. The job exits with 0, as it would on a Spark cluster, and no reader finds the files.

**Cause.** Carpool checks a sink's `path` and a table's location. It does not know what any other option means.

**An attempt that failed.** Tasks watched every option that could be a path, and failed if files appeared there, unless the option's name spoke of temporary files. The testing of that fix showed that it refused sound sinks: one that staged its uploads in `staging_dir`, and one that had `decimal=.`. The refused tasks had already delivered their rows, so their retries made 2,100 of 1,600. Nothing tells a sink's results from its scratch files, so the attempt was undone.

**Also considered.** Judging only when the whole write has ended would spare a sink that moves its files away. It would still fail one that leaves a log or a spool file, after its rows were delivered, and the user's next run would double them. Refusing before the write would stop every sink with an option such as `mode=fast`, which is a relative path too.

**Fix.** The files are kept and not judged. Each task reports what has changed under the options that could be relative paths (`LeftFiles`), and the program writes what remains into its own folder (`KeptFiles`).
A file that would be replaced is set aside under a name that Hadoop's readers skip. Files under an absolute path outlast the job where they are, so the report names their nodes if the folder is not shared.

**Not chosen.** Fetching the files from the executors after the write would lose those of an executor that died in between, and nobody would know. In a task's result they arrive exactly when its success does.
Letting only an executor's last running task report would save sending a neighbour's files twice, but loses them all if that task fails.

**Tests.** `UnsharedSinksTest` and `KeptFilesTest`.

**Cost.** Each task lists those paths twice, which was not timed. The files pass through the driver, so a write may leave 64 MiB, in equal shares for its tasks. Beyond that it fails, after its rows have been delivered.
So does a program whose own folder is temporary, like any that leaves files there. Both can strike a sound sink that leaves a log in a folder which one of its options names.

**It was not enough.** An option such as `prefix=b/part` names no file and no folder, so nothing was watched, and the files were lost as before. Matching the beginnings of names would have been the next guess of the same kind:
a sink can as well use `out/%05d.csv`, or a folder that no option names. So a task now lists its whole working folder, and the JVM's where that is another. It leaves out a shipped Python environment, which has tens of thousands of files.
The sinks that are known to save elsewhere (`KnownSinks`: Iceberg, Delta Lake, JDBC and Kafka) are not watched at all, so that a function which downloads a model into its working folder cannot fail them.
Options now matter only where they lead out of that folder. One that begins with `..` fails the write if files appear there, and an absolute one is matched by the beginnings of names.

Equal shares failed a write of 40 tasks of which one left 2 MB. Each node now has a reserve as well, which is 64 MiB divided among the nodes. Giving every task the whole 64 MiB would let a thousand tasks fill the driver's heap.
