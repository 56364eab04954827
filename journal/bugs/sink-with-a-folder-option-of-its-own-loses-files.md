# Open: A sink loses its files if an option of its own names an unshared folder

**Found by** reading the limits that earlier fixes had recorded.

**How it shows.** A Python data source saves to the folder of `.option("folder", ...)`, which is relative or on a disk that the machines do not share. The job exits with 0, as it would on a Spark cluster, and no reader finds the files.

**Cause.** Carpool checks a sink's `path` and a table's location. It does not know what any other option means.

**An attempt that failed.** Tasks watched every option that could be a path, and failed if files appeared there, unless the option's name spoke of temporary files. The testing of that fix showed that it refused sound sinks: one that staged its uploads in `staging_dir`, and one that had `decimal=.`. The refused tasks had already delivered their rows, so their retries made 2,100 of 1,600. Nothing tells a sink's results from its scratch files, so the attempt was undone.

**Also considered.** Judging only when the whole write has ended would spare a sink that moves its files away. It would still fail one that leaves a log or a spool file, after its rows were delivered, and the user's next run would double them. Refusing before the write would stop every sink with an option such as `mode=fast`, which is a relative path too.

**State.** Open, with [a script](../../known-bugs/sink-with-a-folder-option-of-its-own-loses-files/README.md). Streaming sinks are not affected, because streaming queries are refused.
