# Night files

## One job's output as another's table

Its parts are read where they lie, and [coded from their two copies](needed-outputs.md). A filter or a small aggregate then costs the link next to
nothing: in `night/night.toml` a job that aggregates the 10M rows of `23_dedupe_scans` shuffled 61 kB.

Such a table is named by its files' digests and not by the job's fingerprint. So a job that isn't deterministic can't pass off new rows as old,
and one that is run again with the same result doesn't rerun its dependents.

## Who waits

The leader simply doesn't post a job until its needs are complete (`Gate`), so there is no new state, and a new leader misses nothing. A second
night can resubmit a needed job after its dependent has started. So the dependent's commit checks again that its needs are complete with the
same outputs, and otherwise goes back to the gate. Needs must be of the same night: across nights, two files could wait for each other.

## Two nights with the same names

At first a later night simply replaced the earlier one's jobs. Reading the code for a backfill of two dates showed two wrong answers. If
Monday's `deliveries` was complete when Tuesday came, the unfinished `invoices`, whose text has no date, joined Tuesday's night, and Monday's
`run` exited with 0 for Tuesday's rows. And the gate looked only at direct needs, so a job two steps down could read the other night's rows.

| Option | |
|---|---|
| An output for each night | `get JOB` would be ambiguous, and outputs would pile up |
| Refuse the later night | A client that was killed looks alive for a while, so its own rerun would be refused; cron would lose a night |
| **The later night waits** | It must not strike between the earlier one's `run` and its `get`, hence the lull, and `get --night` for longer gaps |

A waiting client holds an ephemeral claim, and the submission's transaction looks at the claims. Safety doesn't rest on them, since they lapse
with a client that is cut off: the transaction that replaces a job cancels all that need it, and `run` checks at its end that all its jobs
are still its own.

## History

The journal has one record under each name. A driver could write a summary when a night ends, but a night has no single end: another may take
over its jobs, or no driver may be up. So the submission that overwrites a record files it under its night, in the same transaction, and drops
the oldest nights. `cancel` is a client's transaction for the same reason: it needs no driver, and a commit that races it is refused.

## A job that kills its driver

`SELECT size(array_repeat(1, 2000000000))` is folded while it is planned. The driver runs out of memory and exits, and its successor finds the
same job in the journal. Catching the error is no cure: any other thread may have been the one to fail. Planning in a child process would cost
every night a JVM's start. So a driver marks the jobs that it is planning, for two small writes a night; a successor plans the marked ones one at
a time; and the third death fails the job. In `NightFileTest` that took 33 s, and the night's other job completed. [deadly-jobs.md](deadly-jobs.md)
extends this to jobs that run.
