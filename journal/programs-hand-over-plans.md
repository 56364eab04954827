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

## Indexes in place of the forecast

Scripts used to find each other through a forecast: each planned the others' queries in a preview. A PySpark script cannot be previewed, and jobs that are submitted one by one have nobody to foresee.
Now each query asks [the register](indexes.md) once, before it is cut. That deleted `ScriptGroup`, `Peers`, `ScanForecast`, `ScriptPreview` and three requests.
The price is on a first night: the first query by a key shuffles its own rows, before the second founds the index. That holds even for scripts that start together, which the forecast let share at once.

- **A reader is a query, and not a job,** so that one notebook or dbt project can found an index. Its name covers its operators and not its constants, so tomorrow's date makes no second reader.
- **Programs read only indexes by a hash, with their own number of partitions.** Those change no byte, so the reference needs no record of them, and reads none.
- **A query's first answer stands for its restarts** (`ProgramIndexes`). Otherwise a try that had finished its own maps could be told of a new index, and shuffle that instead.
- **A deterministic function of one row runs above the index** (`MovedFunctions`). It stays beneath if it has an accumulator, since a reader may stop early or run again, or if it would run twice, under a sort's sample or in a self-join.

### Filters are tried on a sample

The register takes a filter such as `type IN (...)` to be selective, and so to pay for nothing. An SQL night has all its demands at once, and loses little by that. For jobs that come one by one it was costly:
the benchmark's first two jobs have such filters and send 10 MB each, and only the sixth founded the index.

| Option | First night, MB |
|---|--:|
| Take such a filter to be selective, as SQL nights do | 117 |
| [Guess from the column's size](indexes.md), which a job that comes alone now does where it has no sample | Not measured here |
| Tell the register what each shuffle took, once it has run. The third job would found the index | 98, computed |
| Try the filter on up to four chunks, if the table is large and no index serves the query | **87** |

The sample is one small stage. It runs again each night for a query that never gets an index.

## Ids that drift, again

Code takes RDD and broadcast ids from the program's context, and a plan takes none. The reference runs only code, so a jar's later `sortBy`, whose sample is seeded by an id, could have had other bounds there.
This was found by reading. Planning and shipping a query now use up a fixed number of ids, as [loads already did](program-reuse.md#ids-that-drift).

## What it gained

Jobs 01–04, 07, 08, 19 and 20 of the benchmark, as PySpark programs that were submitted one by one, over 3M rows on four nodes at 294 Mbit/s. Each figure is one run, with DuckDB's rows.

| MB on the link | First night | Next |
|---|--:|--:|
| Code alone | 130 | 138 |
| Plans and indexes | 117 | 18 |
| With sampled filters | 87 | 17 |

Plans alone were not measured. Job 04 still sends 14 MB on its first night, since a program keeps [its reply](replies.md) where an SQL job would read the index. That choice changes bytes, and would have to be recorded.
