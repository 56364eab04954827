# Predicting a job's shuffles

## The problem

A plan doesn't say how many bytes a stage will give: that depends on filters, on compression and, for a streaming job, on someone's script.
A driver learns it by mapping two chunks, but it can try a later stage only after the earlier ones have really run.

## What `explain` does

It runs the job in its own process, as the reference does, on about 16 MB of each table's chunks. It then applies the driver's own
`CodingRules`, with the link rate that a driver last gauged. So it needs no driver, and takes no core from a running night.

Predicted over measured bytes, for the night at 10M rows on 2, 10, 3 nodes with `--coding 4 --no-share`, and shuffles where either is over 1 MB:

| Stages | Scaling | Shuffles | Least | Median | Most |
|---|---|---|---|---|---|
| That map tables, all 43 jobs | By the tables' bytes | 48 | 0.81 | 0.95 | 0.98 |
| Later ones | As their largest input | 20 | 0.25 | 4.71 | 8.15 |
| Later ones | **By their growth between two sizes of sample** | 17 | 0.51 | 1.97 | 6.84 |

The first guess for later stages was wrong both ways: an aggregate stops growing, and a join of two samples has too few rows. Growth between
two samples sees some of both, but not an aggregate that levels off only beyond the sample. Those figures are therefore marked as rough. They
are a small part of a night's bytes.

A program is not sampled. It makes its stages as it goes, from the results of earlier ones, and what else it does (a write, a mail) can't be held back.
Its last run stands in, found by name: a night file's dates make it a different job every day, so asking for an equal job found nothing.

Three jobs took 29 s on a busy machine, and all 43 took 140 s before the second sample was added.

## What a prediction leaves out

It fetches about 16 MB of each table and runs the job on that, on your machine. It runs a streaming job's commands, or SQL that calls code, only with `--run-code`. *Predicted* is the code's load without headers or skew:
expect a little more. It does not foresee a [codebook](codebooks.md), so for a large mirrored table it can be half too high.
The sample is [spread over the table's bytes](bugs/explain-misjudges-a-range-filter.md), and may be twice that size. It has as few as three chunks of a large table, so a narrow range of the column that the table is in order of is predicted badly.
A broadcast that is not multicast has two lines: its rows' way to the driver, and a copy for each executor. Chunks that tasks would fetch, as for a coalesce of a table, are not foreseen.
A `~` marks a later stage, whose size is only a rough guess. With `auto`, a driver applies the same
rules to a trial of its own, and may choose another r; in a night, jobs may also share a shuffle. Several jobs are added up at the end.
Under the table it names each operator that is left to Spark's slower one, and why: for example, an aggregate whose key has a collation.

For a job that has run under that name, the measured stages of its last run follow (`last_run` in `--json`), and it says if the job has changed since. A program plans as it runs, and
`explain` doesn't run it, so it has only those. The exit status is 1 if a job's shuffles can't be told: it has a mistake, or it is a program or needs a job that has never run.
