# Settings that take effect or are refused

`run --conf spark.sql.session.timeZone=Asia/Tokyo job.sql` exited with 0 and answered in UTC, which `SettingsTest` reproduces on the earlier code. An audit of
the other options found the same flaw in these: every `--conf`, `--files`, `--class`, `--python` and argument beside SQL jobs or a night file; a night file's `conf`, `args`,
`files`, `main` and `python` on an SQL, streaming or included job; `SET` of a misspelt, static or cluster setting; `connect --detach`, and all of `connect`'s options once a
server ran; `setLocalProperty`; and `spark.jars.packages`.

## The list

`SparkSettings` gives each prefix a scope and a reason. It is plain Java, so the command line refuses most mistakes before anything is submitted. A name under
`spark.` that is on no list is taken for the user's own, as Spark takes it. `SparkSettingsTest` asks Spark for all its settings, so that a new release's cannot slip
through that way. The `spark.sql` ones are checked against Spark's own registry when the job is planned.

| Question | Options | Choice |
|---|---|---|
| `.master("yarn")` or `spark.executor.memory` in a program's code | Refuse; ignore; overrule and say so | Overrule and say so. Many real scripts have such a line, none of them can change a row, and programs are meant to run unchanged. In `--conf` or `SET` they are refused. |
| One `--conf` for SQL jobs and programs together | Refuse unless all take it; give it to those that do | The second, or `spark.driver.memory` could never be given to a mixed night. |
| `spark.jars.packages` | Resolve with Ivy on the client; refuse | Refuse, and say how to ship the jars. Nothing else needs a network after the build. |
| Local properties and reuse | All in the stage's id; none; only the program's own | Only its own. Without them a stage would be reused with another value's rows. During a query Spark adds its execution id, call site and ports, and job descriptions often hold the time, so with all of them nothing would be reused. |
| A MapReduce jar | Look into the jar; catch the submission | Catch it, as a Hadoop `ClientProtocolProvider`. Spark programs use MapReduce's classes too, so a look would guess. |

Trying the listed settings found that `spark.serializer` had never worked with `parallelize` or `range`: Spark writes those partitions with the program's
serializer and reads them with the executor's. `PackedSlice` now carries the serializer along.

A program that itself sets `mapreduce.framework.name` to `local` in its code gets the local runner that it asked for.

Running ordinary scripts showed that the first list was too strict. Of 32 `.config` lines, all of which start a session on stock Spark, 24 ended the program. Among them were
`spark.files`, because Spark copies it into `spark.app.initial.file.urls`, a garbage collector's flag, and a name of one's own under `spark.app`. Eight still do: files
that were not shipped, a JVM's system property, two that would weaken a port, and three that could change how files or classes are read.

## Refused settings and options, by name

Carpool keeps these at its own values, so that a job has the same stages and bytes on every run: `spark.sql.adaptive.enabled`, `exchange.reuse`,
`execution.reuseSubquery`, `optimizer.runtime.bloomFilter.enabled`, `optimizer.dynamicPartitionPruning.enabled`, `unionOutputPartitioning`
(all `false`) and `leafNodeDefaultParallelism` (8).

An SQL job also refuses a name that Spark does not know, a static setting such as `spark.sql.extensions`, `spark.sql.runSQLOnFiles`, and
`spark.sql.adaptive.*`, `spark.sql.files.*` and `spark.sql.parquet.*`: it reads no files, and Carpool writes its output.

These are refused wherever they come from, whether `--conf`, `.config(...)`, a `SparkConf` or a system property, before Spark opens any port:

- `spark.authenticate*`, `spark.network.crypto.*`, `spark.network.sasl.*` and `spark.ssl.*`;
- `spark.ui.enabled=true`, and a `spark.driver.host` or `spark.driver.bindAddress` other than `127.0.0.1` or `localhost`;
- `spark.connect.grpc.binding.*`, `spark.connect.grpc.port.*`, `spark.connect.authenticate.*` and Spark Connect's plug-in;
- `spark.python.unix.domain.socket.*`.

`--files`, `--class`, `--python` and arguments after `--` are refused if no job of the run takes them, and beside a night file, which has
its own keys for them. If the pool's notebook server is running already, `connect` refuses an option that it was not started with.
A run that joins unfinished jobs cannot change their `--coding`, `--no-share` or `--again`, and says so.
