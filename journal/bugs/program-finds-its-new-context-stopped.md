# A program's new Spark context could stop by itself

**Found by** `WarehouseTest`, once, on an overloaded host.

**How it showed.** A script failed at its start with "dag-scheduler-event-loop has already been stopped accidentally".

**Cause.** Carpool gives a program's context a DAG scheduler of its own. Spark's constructor enrols it with the task scheduler before it starts its event loop. If the local executor's first offer arrived in between, Spark stopped the context.

**Fix.** `Internals.divert` holds the task scheduler's lock meanwhile.

**Test.** `DivertTest`.

**Cost.** None.
