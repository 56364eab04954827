# A program's own functions run no more often than on Spark

**The problem.** With the defaults and no fault, a UDF [sent each alert three or six times](bugs/default-coding-repeats-the-side-effects-of-a-udf.md). Nothing in Spark says whether a function has side effects.

| Option | Why not |
|---|---|
| Warn in the report | The mails have been sent by then |
| Trust `asNondeterministic()` | It speaks of the result, and is off by default |
| A new setting that declares functions pure | `--restartable` already says that the program's code may run again |
| **Repeat them only in a restartable job, or where coding is forced** | |

`Packer` finds such code as it serialises a stage: a Python function, a command, or JVM code that is neither Spark's nor a known library's.

| What repeated them | Now |
|---|---|
| The trial, and r mappers | The stage is uncoded, and the report says how to allow coding |
| Speculative copies, preemption, and mapping again what a slow node has | Only with `spark.speculation=true` |
| Inputs that shared a task with one that threw | Each has its own task |
| The output's second writer | The file is copied |
| The samples of adaptive rules | A rule that would sample such a function is skipped |
| The count before a sort's sample | Left out, so the function runs twice, as on Spark |

The last two hold in a restartable job too, because a plan's bytes must not depend on how it is run.

**Keeping the shuffle coded.** A deterministic UDF already ran after the shuffle where a query read an index. It now does so without one (`MovedFunctions.payAlone`), if the link is slow enough for a trial, the query sends every row, and the columns that only the UDF reads do not double the bytes.
The shuffle is then plain SQL, and can be kept too. Neither this nor an index is used for the last stage of a query that is not saved, which a second action would run again, whereas Spark reuses the shuffle.

## What it costs

These costs were reasoned, and not timed.

- **The night as programs on Iceberg** loses nothing. Its programs are SQL and DataFrames, and Iceberg's classes are a known library, so the same stages are coded.
- **A job of UDFs on a slow link** sends the uncoded load wherever a function's result is the key or feeds a partial aggregate, and in every shuffle of Python's or a jar's RDDs. With four equal nodes and r=3 that is 3/4 of the stage's bytes in place of 1/12. It maps each row once instead of three times. `--restartable` gives the old behaviour.
- A hot key that a function computes is not split, and a join's side that a function filters is not measured for a broadcast.
- A slow node holds up the functions that it is running, and a lost node's maps are always made again.
