# A jar's tasks did not see the job's own settings

**How it showed.** `SparkEnv.get().conf().getInt("spark.larkspur.rate", 1)` gave 7 in `main` and 1 in a task, and the job was complete. `Encoders.kryo` lacked the program's registrators for the same reason.

**Cause.** Programs share the pool's executors, whose `SparkConf` is the pool's.

**Fix.** Each stage brings its context's settings, and they are part of its id if it holds the program's functions. Executors and the reference now run with the Java agent that programs' own processes had. With it `ProgramEnvironment` answers `SparkEnv.conf` and `SparkEnv.serializer` for a program's task. A thread that is not a task's may serve several programs, as the common pool's do, so there the class loader of the calling code decides. The pool's own broadcasts are still read with the pool's serializer.

**A hole in the first fix.** `pipe` computes its input in a thread of its own, which got the pool's settings and serializer. A function there read the wrong settings, and an RDD that was cached with Kryo could not be read. A thread that works for a task now finds the program by the task's id.

**Test.** `StockProgramsTest`, with `ProgramsWorld.java`.

**Cost.** An executor changes three classes as it starts, which is not measured. `spark.app.name` and `spark.sql.warehouse.dir` are visible but not part of a stage's id, since they often differ between tries. Map outputs that an earlier build left of a program's functions are not reused.
