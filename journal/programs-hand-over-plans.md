# Every program hands over plans

**The problem.** Only SQL scripts on a lake's cache [handed the driver plans](scripts-that-share.md). A PySpark script, a jar or a notebook shipped each stage as compiled code, into which the driver cannot look.
So nothing of theirs was kept or shared. Eight jobs of the benchmark, over 3M rows on four nodes, sent 8 MB on their next night as SQL jobs and 138 MB as programs.

Every program now hands over each stage that is Spark's own deterministic code over stored rows. The driver compiles it, and runs it in the resident executors.
The reference still runs code alone, and so checks the plans' bytes.

## What stays code, and why

| A stage that | Because |
|---|---|
| Is an action's last | It holds Spark's writer, or whatever the program does with the rows |
| Has an accumulator or an `observe()` | Its updates belong to one program, and a kept stage runs no task |
| Has a class that the job's jars brought | It must stay out of the resident executors. Delta Lake's classes are in Spark's packages, so `PlanCodec` goes by the class loader and not by the name |
| Reads files that have changed since its query was planned | Only code can read them in place |
| Formats or casts times, in a job with a JVM time zone of its own | Spark's legacy formatters ask the JVM. The first idea was to keep all stages of such a job as code, but `spark-submit` sets that zone for everyone outside UTC |
| Joins a broadcast of over 4 MB, in a program that has set its heap | Whoever compiles a join builds its table, and the driver's heap may be the smaller |

The session's settings go with a plan and are part of its name, except those that cannot change a task's rows, such as Arrow's. Otherwise two programs would rarely agree.

## What a program must not notice

- **Errors.** A program may catch `ArithmeticException`. Only tasks of code sent back what they threw, so a plan's failure would have come as a bare `SparkException`. Now every task packs it.
- **Listeners.** A plan's tasks may have run for another job, or last night. Measuring each input would put a memo in every map output of every SQL job, and still tell nothing of kept chunks.
  So the driver reports what the catalog knows: each input has read its chunks. Spills are not reported.

## Sorted runs

A kept stage's runs are best sorted by their key, but only if no reader can tell, and the driver cannot ask that of code.

| Option | Outcome |
|---|---|
| Leave programs' runs unsorted, as scripts' were | Every night sorts all the rows again |
| The driver decides when the stage starts, from the readers that it knows | Code is compiled before that, and for one order |
| Two stages, a sorted one and an unsorted one | A second reader that can tell would shuffle the table again, although tonight's pieces are still there |
| The program asks for sorted runs, and marks each read that it compiled for them | **Chosen** |

The program has the whole query, so it evaluates `RunOrder`. The wish is part of the stage's name, since those who share a stage share its runs.
A marked read gets its rows sorted or the stage fails, and any other read gets them in the order of the inputs. One stage may have both kinds, as in the union of two RDDs.
