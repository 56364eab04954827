# spark-submit

**The problem.** A platform team could not move a single task from YARN. Airflow's `SparkSubmitOperator` runs only a program named `spark-submit`. `carpool run` rejected `--master`, refused
tuning settings one per attempt, took no `--archives`, `--packages` or `hdfs://` jars, refused a second `main.py` for its name, and left its job running when it was killed.
[The guide](../docs/from-yarn.md) has the rules that came of this. Times here were taken once or thrice, on a host with a load of 20 to 90, so trust the CPU seconds.

## What Airflow does

We read the hook of `apache-airflow-providers-apache-spark` 6.4.1, and then ran it.

- It always passes `--master` and `--name`. `env_vars` become `spark.yarn.appMasterEnv.*` in both deploy modes.
- It merges the two streams, and reads them until they end. In client mode it parses nothing, and uses only the exit status.
- **It kills with SIGKILL.** In cluster mode it then runs `yarn application -kill`, if any line has matched `application[0-9_]+`.
- From Airflow 3.3, cluster mode needs either `durable=False` or YARN's REST API. With the API it passes `waitAppCompletion=false`, and fails if no id was printed. Our job would then run on beside its retry, so that is refused.

## The parser

| Option | |
|---|---|
| Spark's `SparkSubmitArguments`, in a Spark JVM | It also merges the defaults, but every submission would start a second JVM. Not built |
| **The launcher's `SparkSubmitOptionParser`, in the command line's JVM** | Spark's own scripts and that class both extend it. It is 82 kB of Java and needs no other jar. We add the table from options to settings |

Spark's own code still fetches URIs, patterns and packages (`FetchMain`), in a JVM that starts only if there are any. A surprise: the parser cuts `--database=dw` at the `=` and drops the value, since it does not know the option. So `spark-sql` splits its own options first.

## Ignored, honoured or refused

Our first idea was to ignore all that `SparkSettings` files under "sizes a cluster". But that has all of `spark.yarn.*`, `spark.kubernetes.*` and `spark.ui.*`, and so the keytab, the principal, secrets and access lists. Those are refused first.
In the other direction, nearly every `spark-defaults.conf` has `spark.sql.adaptive.enabled=true` or `spark.authenticate=true`, which a program's process refuses. They change no row and weaken nothing, so they are ignored.

## The time zone is three settings

Setting the session's zone to the submitter's looked like enough. It is not: Hive's text tables, ORC and JDBC read a time in the **JVM's** zone, which the pool fixes at UTC. Noon in a file would have become 21:00 for a submitter in Tokyo.
So the job also gets `spark.carpool.jvmTimeZone`, for its process and its tasks. It is part of the names of stages and cached copies. The third is Python's zone. In Spark it stays the machine's when the session's differs, and here it then does too.
From Tokyo, a Hive text table, an ORC file, a written ORC file and a cached ORC table all gave stock Spark's values.

The cost: outside UTC a job does not get the process that the driver starts in advance, whose libraries may have remembered the zone. It also shares no cached copies with `carpool run`.

## Ending with the command

| Option | After SIGKILL | Its weakness |
|---|---|---|
| A shutdown hook | Never | |
| The pool cancels when the client's ZooKeeper session ends | 6 s | A pause or a failover of ZooKeeper would kill healthy jobs |
| The same, with 30 s of grace | 38 s, measured | A quick retry overlaps its first try |
| A shell script is the process that gets killed, and its Java child sees that | Under 1 s | A kill of the process group takes both. `setsid` mends that, but not the loss of the machine |

We use the last two together. In cluster mode a job outlives its command, as on YARN. For Airflow we considered printing an application id and shipping a `bin/yarn` that kills it. That would shadow the real `yarn` during a move, and
fail silently for anyone who names `spark-submit` by its path. Airflow sets `AIRFLOW_CTX_TASK_ID` for its tasks and always means a kill to stop the job, so such a job is tied in both modes.

## Names

The pool keeps one record and one output under each name, for good. A new name for each submission would grow without bound, and one name for each file would make dates take turns.
So jobs get `main@1`, `main@2` and so on, and a number is used again once its job has ended (`ProgramNames`). A run with a run id keeps its name for 12 hours, eight of them at most, so that a retry can keep it.
After that the retry still finds the name, in the log of earlier runs, and is refused if it would repeat writes.

We do not take a run id from Airflow's variables. Clearing a task would then do nothing, and in Spark it runs the task again.

## Output

The job's log was the obvious source. But it merges the streams, stamps each line, cuts lines at every flush and drops what comes fast, so `spark-submit x.py > rows.csv` would be wrong. The stored `_stdout` is exact, but exists only for a complete job.
So the driver publishes the last 32 kB of each stream with their offsets, and the exit status (`Consoles`). The client shows the standard output while it has no gap, and takes the rest from `_stdout` at the end.
Only a failed program that prints over 32 kB in 3 s loses any, and the command says how much. The cost is one write to ZooKeeper every 3 s while a program prints, and one small read a second.

## Variables

In client mode Spark's driver has the submitter's whole environment, and `os.environ.get("DAY", default)` would silently give other rows without it. But ours would pass through the journal, and an Airflow worker's holds the keys to everything.
So all are passed but the machine's own, Airflow's own and those that look secret, and the warning names the last. That is a guess by name and by value: a password in a variable named `X` is passed. Inherited ones were at first no part of a program's identity, [which skipped work](bugs/inherited-variable-is-taken-for-a-retry.md).

Since 0.7.0 the inherited ones [do not pass through the journal](shell-variables.md).

## Overhead

A script with one small shuffle, three times alternately, on two nodes behind a link (so the command starts two JVMs):

| | Seconds | The command's CPU seconds |
|---|---|---|
| `carpool run` | 16.8 (the first job on the pool to shuffle), 7.5, 6.8 | 5.5, 5.0, 4.8 |
| `bin/spark-submit` | 9.5, 8.1, 7.8 | 7.1, 5.3, 5.3 |
| Stock `spark-submit`, `local[2]` | 19.2, 16.8, 14.6 | 41, 38, 35, with the job's |

Airflow gives each task its own `--name`, and any setting used to rule out the process that is started in advance. The name no longer does.

The worst gap was a packed environment. With one of 120 MB (pandas and Arrow), a script with a UDF took 21 s, against 9 s with an installed Python. `tar` took 4 CPU seconds, in the program's process and then again in each executor, for every job.
So each process's folder now keeps the last four environments, and a job gets hard links (`EnvironmentCache`). Sharing the folder itself would let one job's `pip install` or its eviction reach another. The files are hashed at each use, so a damaged or
overwritten one is unpacked anew. Only a job that overwrites a file in place can affect another that is running already. Other archives are not cached for that reason.

**The cache's gain was not measured cleanly.** Before it, at a load of 20, that job took 17 s in the pool and about 5 s with an installed Python. After it, at a load of 80 and without class archives or warm-up,
it took 53 s the first time, and then 36 and 44 s, against 29 and 32 s. It spares `tar` in each process. We did not profile what remains, but suspect that Python compiles PySpark from its zip at every start.

The nodes do not store a part twice, so the second submission of that environment sent nothing: 4.5 s before the job began, against 11.9 s.

## Checked

`tools/airflow-check` runs one DAG with Airflow 3.4.1 on stock Spark and on a pool, from Oslo, with a packed environment and both deploy modes. Airflow kills the first tries of two tasks that append. All 20,215 rows of the five tables were equal.
It uses `airflow dags test`, not a scheduler, and stock Spark runs in local mode.

## Three silent faults of the first version

- **A changed `spark.yarn.appMasterEnv.DS` under one run id was taken for a retry,** so the second date was never written and the command ended with 0. We had kept all variables out of a program's identity for the sake of Airflow's few.
  Now those given as settings, except `AIRFLOW_CTX_*`, leave a digest among the job's settings, and the pool's rule for changed settings applies. A new field in the job would have changed a stored format.
  Comparing inherited variables too would refuse every retry from another pod or service instance. The cost: a job with a run id and such variables does not get the process that is started in advance.
- **`DATA_HOME`, `SPARK_ENV` and `JOB_OPTS` were dropped without a word,** by patterns such as `\w+_HOME`. The silent list now has real names and a few tools' own prefixes. What would misdirect a node but may be missed, such as `PYTHONPATH`, is named in the warning.
  We do not pass `PYTHONPATH`, since it often leads to another Spark's PySpark.
- **`--hiveconf hive.cli.print.header=true` printed no header,** because it became a Hadoop setting, which a script's session does not read. It now sets `spark.sql.cli.print.header`.

## Left open

- A `--hivevar` whose value names another is refused.
- A retry with a packed environment maps again, because the interpreter's path is in the names of its stages.
- A `-D` flag other than the time zone is refused. It could be honoured for jobs that have executors of their own.
- A file on HDFS is fetched by the client each time, in a JVM of its own.
- Parts of over 512 MB in all overflow a node's `ShippedFileCache`, and then cross the link for every job.
