# With Kryo chosen, `collect` and broadcasts still used Java's serialisation

**How it showed.** A field that a class inherited from one that is not serialisable was 0 after `collect()` or in a broadcast, and the job was complete. A broadcast inside another gave someone else's bytes.

**Cause.** `ResultRDD` and `Packer` always used Java's serialisation. Spark's own operators, such as `foldByKey` and `sortByKey`, and the spills of `StableOperators` took the executor's serializer, which was the pool's.

**Fix.** In a program's tasks `SparkEnv.get.serializer` is now [the program's own](own-settings-are-missing-in-a-jars-tasks.md). `ValueCodec` uses it for results, broadcasts and the records of `parallelize`, and writes a broadcast that it meets inside them together with its value. A serializer that is neither Java's nor Kryo cannot be told to do that, so such a broadcast is then refused.

**Test.** `StockProgramsTest`, with `ProgramsWorld.java`.

**Cost.** A broadcast inside another is sent once for each that holds it. A result is now refused if the program's serializer cannot write it, as in Spark.
