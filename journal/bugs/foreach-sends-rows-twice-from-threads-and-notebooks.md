# `foreachPartition` sent rows twice in a notebook, and in a script with threads

**How it showed.** One partition threw once, before it had sent anything. Three innocent partitions ran again, and the sink got 1,900 rows for 1,600.

**Cause.** Such tasks were recognised by the call site of their action, which PySpark does not always set. Otherwise partitions shared tasks, and slow ones got speculative copies.

**Fix.** `Packer` notices a Python function, or an object or a lambda from the program's classes. An action whose last stage has any gets a task for each partition, and no speculative copies.

**Test.** `ProgramWritesTest.aTaskThatWritesToASinkIsNotRepeatedUnlessItsUserSaysSo`, which now also sends through `mapPartitions(...).count()`.

**Cost.** A slow node holds up such an action, as in Spark, and its small partitions no longer share tasks.
