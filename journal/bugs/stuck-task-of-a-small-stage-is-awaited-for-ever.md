# A stuck task of a small stage was awaited for ever

**How it showed.** A function blocked on one node of four. That node got one of the two trial maps, and the job never started its first stage.

**Cause.** `StragglerDetector` called no task late until four had finished, which never happens in a stage of four tasks or fewer.

**Fix.** With one to three finished tasks, a task is late after 20 s plus three times what those took. Replica writers go by the first writers' times. With none, a task that has run for 20 s gets a copy on a free core, and another when
its time has doubled. It is still awaited then, because all the stage's tasks may simply be long, and dropping replicas would spoil the code. A trial needs no limit of its own, since its tasks get copies too.

**Test.** `LongTaskTest.aStuckTaskOfASmallStageIsCopied`, `aStuckCopyIsCopiedToo` and `aStuckReplicaWriterIsGivenUp`.

**Cost.** In a stage of up to 64 long tasks, each may run three times at once on cores that were idle. A task with side effects never gets a copy, so one that is stuck is awaited until its job is cancelled, as in Spark.
