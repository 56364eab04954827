# Open: A file that is replaced with the same size and time is read from Carpool's old copy, even with `--again`

**How it shows.** A job sums `rates.csv`. A corrected file with other digits then arrives with the same size and time, as happens when archives or builds fix the time, or with `touch -r`. The next run is complete with the old sum, 40 for 60, through both `spark.read.csv` and `sc.textFile`. So is a run with `--again`. Stock PySpark gives 60.

**Cause.** `FileTables.tableOf` in spark/src/main/scala/carpool/spark/app/FileTables.scala names the `_files_` table after paths, sizes and times, and `load` takes any table of that name. The job's salt is not in the name. `TextSplits.identity` has the same gap. The listing is the one from when the frame was made, and `texts` remembers each RDD's table.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** `spark.read` and `textFile` give a file's old rows if it was rewritten with the same size and time, or during the program. Give a new file a new name.

**Test.** `known-bugs/run changed-file-is-read-from-an-old-copy` is expected to fail. [Its folder](../known-bugs/changed-file-is-read-from-an-old-copy/README.md) has the full description.
