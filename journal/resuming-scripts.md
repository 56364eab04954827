# Resuming SQL scripts

**The problem.** A script that lost its process, its driver or its node failed, and its retry was refused. The only ways on started from the first statement,
which appends a ledger's rows twice. A night of 40 scripts on machines that fail would have needed a person most nights.

**The choice.** The script's process records its progress in the job's record (`ScriptProgress`) before and after each statement that may write. A later try rebuilds
the session, skips the confirmed statements, and decides about the interrupted one.

## When to decide whether a statement is safe to repeat

| Option | Outcome |
|---|---|
| Before it runs, with the verdict in the journal | The driver could refuse without starting a process. But every overwrite would list all partitions of all its tables, to find their locations. `EXECUTE IMMEDIATE` and `CALL` also run during analysis. |
| When the script is resumed | **Chosen.** A night without faults pays one transaction for each statement. A refusal costs one process's start. |

## Which statements are repeated

The first list had only deterministic overwrites and DDL with `IF [NOT] EXISTS`. But a statement spends nearly all its time in tasks, and an `INSERT INTO` whose tasks are
killed has changed nothing. So the journal counts the writes that may have had an effect since the last confirmed statement, and a staged write counts only from the
transaction that begins its commit. A deposed try cannot make that transaction. With a count of zero any statement is repeated, and may even be edited.

Three statements look safe and are not. Each has a test.

- `CREATE TABLE IF NOT EXISTS ... STORED AS ... AS SELECT` creates its table first, and its repeat accepts the empty table.
- A dynamic overwrite may read its own target, also through a view, a subquery or a path. Locations are compared, not names.
- A dynamic overwrite that reads the clock is deterministic to Spark, but its repeat may replace other partitions.

The test found a fourth. `INSERT OVERWRITE DIRECTORY` is neither a command nor a statement to Spark's parser, and was taken for a query.

## Rebuilding the session

Running the session's statements again is not enough. `SET VAR` may read a table that has changed since, so its values come from the journal. A temporary view fixes what
`*` stands for, so its columns are compared with a digest. `DROP TABLE` may drop a temporary view, so a statement counts as the session's if the set of views changed, whatever its name.

A script's output is what it printed, and a complete job must not lack rows. Running a skipped query again would read later data. So printed rows are kept, compressed, in
the record, up to 32,768 characters of Base64. Beyond that the script cannot be resumed. Storing them as blobs would lift the limit, but nothing holds a failed job's blobs.
For the same reason a script's write to a directory is no longer a part of its output.

## What was decided against

- **Resuming without a run id.** Tuesday's command can equal Monday's, and would silently skip statements.
- **Letting `--restartable` repeat the interrupted statement.** `TRUNCATE; INSERT INTO` is safe from its start, but not from its middle. Such a script starts from the top.
- **Resuming after a later run of the job.** That run may have replaced the script's working tables.

## Tests

`ScriptResumeTest` stops a script after each of its statements, in one process. `ResumedScriptTest` has a real metastore hold back its answer to a change that it has made, or holds a
task, and then kills the process, the driver or the node. It compares the result with stock Spark's.

[The guide](../docs/retries.md#sql-scripts) lists which statements and scripts resume.
