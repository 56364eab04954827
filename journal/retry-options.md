# A retry's options name their job

**The problem.** `run` had four options for writes in doubt, and the commonest, `--forget-writes`, held for the whole night. So `RetryRules` guessed which job it was meant for, in the middle of deciding what to do with each.
It had 543 lines, and three guides each had a part of its rules. A scheduler could not repeat such a command: `--forget-writes` repeated the writes each time, and `--skip` failed once it had been used.

**The choice.** `--redo JOB[:N]` and `--done JOB[:N]` each give one `Verdict`. `RetryTable` sorts each job into one of ten rows, and has a column for each option. [The guide](../docs/retries.md) has the same table, and a test compares them.

## Counting once

| Option | Outcome |
|---|---|
| Accept a verdict only while the job's record is marked as refused | A failed program is not refused, yet its error asks for a verdict. And a repeated command would answer the next refusal too. |
| Name the attempt by its night's id | Exact, but nobody could write the option without copying an id. |
| **Record the used verdicts in the run's identity, and number the later ones** | Chosen. The first is `billing`, and the error then asks for `billing:all.2`. The identity is also in the log of earlier runs, so a verdict stays used after another run has had the name. |

A verdict is also used up by a job that it finds running, or that has not run yet. Otherwise the repeated command would answer a failure that nobody has looked at.
`--done JOB` is the exception. The record goes on naming the code that ran, so the repeated command needs it again, and it repeats no write.

`--redo` does not extend to the complete programs that need the job, as `--forget-writes` does. Their appends would be repeated without anyone having named them, so the refusal asks for them.

## What became of the code

`RetryRules` has 230 lines, but the logic as a whole is no shorter. With the table and five small classes it has about 720, of which the new verdicts and their imports are the growth.
The guess has not gone either: `ForgetWrites` still makes it for the old option, which counts every time, as its documents had promised. But it only yields names, and nothing else knows of it.
The first draft passed all earlier tests of the rules, except for the wording of messages.

## A late retry

A name has one record. So once Tuesday had run, Monday's retry could not keep its complete programs, and failed unless their writes were repeated.

| Option | Outcome |
|---|---|
| Leave such programs out of the night | Not built. `run && get` would then fetch Tuesday's output for Monday, with status 0. |
| Keep a record and an output for each run id | Not built. It is the full answer, but every reader of the journal finds a job by its name, and old outputs would need a limit. |
| **Keep a small receipt of each complete run, and restore the record from it** | Chosen (`LateRetry`). The ordinary rules then apply. `get` says that the output is gone. |

Tuesday's run may have overwritten what Monday's saved, and the job that needs it would then read the wrong day. Carpool can see that only in the pool's own tables. For a path, a lake or an output, it asks for `--done` or `--redo`, and leaves Tuesday's record alone until then.

**The later run's output.** Up to 0.6.0 a late retry replaced it unasked, [also when it ran nothing](bugs/repeated-command-of-an-earlier-night-destroys-a-later-output.md). `LaterOutputs` now judges the records that a submission is about to store:

| The later run | The retry has something to run | It has nothing to run |
|---|---|---|
| Has an output | Refused until `--replace` | Refused too. Status 0 was built first, and taken back for the reason in the first row above |
| Has none | Goes on | Stores nothing, and exits with 0 |
| Has a name of `spark-submit` | Takes a free name | Stores nothing, and exits with 0. Nobody fetches by such a name |

**Cost.** A late retry needs `--replace`, and so does one after a job of its night was run by hand without the id. A receipt adds about 200 bytes to each remembered run (an estimate).

**Tests.** `VerdictsTest`, `LateRetryTest` and `RetriesTest`. `RetryHistoriesTest` is unchanged.
