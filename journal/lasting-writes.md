# A write is confirmed only where it will stay, and is repeated only when its user allows it

Four ordinary programs ended with status 0, or with an error, after losing or doubling rows. In each case Carpool had accepted something that it could not make safe.

## A save into a folder that does not last

A job could save a DataFrame into a working folder that the nodes lacked, because its output held the same rows. But the next run replaces the output.
A program that saved to `invoices/monday` and then to `invoices/tuesday` lost Monday.

| Option | Outcome |
|---|---|
| Allow it with a note | This was 0.3.0. Nobody reads the notes of a job that succeeded. |
| Allow it, and refuse a later run that does not write the same path | A run's paths are known only when it ends, after its other writes. The error would also come a night late, and Carpool does not know whether Monday was fetched. |
| Refuse it, unless it has `carpool.deliver=false` | Chosen. The first run fails, before anything is lost. |

The cost is that the guide's old first example, which saved to `bands`, needs that option on a pool whose nodes do not share the folder. The example now uses `saveAsTable`.

## A lost `foreach`

A task mailed five of ten customers and lost its executor. The pool ran it again, and 15 mails went out. Such a task now follows the rule for sinks: the action fails unless the program is restartable.

The hard part is to know that an action is a `foreach`.

| Option | Outcome |
|---|---|
| Its call site | This was the first guess, and it misses three cases: a PySpark thread, `setCallSite`, and a notebook, whose client sends `foreach` as a `collect`. |
| Treat every action that runs a user's function so | Then `map(parse).count()` would fail whenever a node is lost, though it writes nothing. |
| Look for Spark's own wrapper among the functions that are packed | Chosen, together with the call site (`ForeachFunctions`). A JVM lambda has its method's name, and a pickle has its function's qualified name. |

At first only the pool's own reruns followed this rule, and a scheduler's retry still sent the mails twice. So a `foreach` is also recorded as a write, even one that only adds to an accumulator.

This depends on names inside Spark. `ForeachTest` loses an executor under a script, a large closure, a jar and a notebook, so it notices if they change.
`mapPartitions(send).count()` cannot be told from a pure count, and is still repeated after a loss. A task that throws is still retried, as in Spark.

## A statement that mixes the pool's tables with other targets

The catalog shares no transaction with a file system or a database. [Ordering the commits](bugs/insert-outside-the-pool-commits-by-itself.md) narrowed the gap, but could not close it.
Such a statement is now refused during analysis, and the code that ordered its commits is gone. Separate statements make the order visible to their author.

## `TRUNCATE` of a missing partition

A mistyped day removed nothing, and the `INSERT` after it doubled the real day. The statement already scans for the rows to remove, so it now fails with Spark's error if it finds none.
The reference may lack those rows, so the job records the answer for it.

A table has no list of partitions, so an emptied partition counts as missing, where Spark would accept it. Storing such a list would mean keeping it right through every
load, overwrite and drop. That was not built: the difference is an explicit error, and `INSERT OVERWRITE` does the same job in one step.
