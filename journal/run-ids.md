# A retry says that it is one

**The problem.** A scheduler gives the same command for a retry and for the next run. Keeping a program that should have run loses its writes, and running one that
should have been kept doubles them. Release 0.3.0 guessed which was meant. A command was a retry if it came within 20 hours of a `run` that had not exited with 0, and a program
was kept if everything that it was seen to read was unchanged. Each hole in that guess got a fix of its own (the `bugs/retry-*` and `bugs/detach-*` pages), and four were still open:

| Case | What happened |
|---|---|
| An hourly snapshot misses its deadline once, and exits with 4 | The next run was taken for a retry. Three runs left two snapshots, with status 0. |
| A streaming job's installed mapper is corrected from a rate of 5 to 7 | The old output stood: 500 for 700, with status 0. |
| The client is killed between noting its success and exiting | The retry appended again. A process's exit and the journal cannot change in one step. |
| A night is retried once from another folder | A program that only reads was refused in every later night. |

**The options.**

| Option | Result |
|---|---|
| Record more inputs, such as the clock, and trace what mappers read | Not built. A database or a jar can never be compared, and no input tells a killed client from a new night. |
| Always run users' code anew | Simple, but every retry doubles the appends of its complete programs, and P5 is lost for scripts. |
| Require an id | Breaks every existing command, including those of plain SQL, which never needed one. |
| **Take an id, and without one refuse what is in doubt** | Chosen. Schedulers already have such an id. |

[The guide](../docs/retries.md) has the rules, and `RetryTable` the code. [A later page](retry-options.md) is about the options.

**Decisions within it.**

- **A night without an id gets its own id as its run id.** So a refusal can name the exact retry, and the nights of earlier releases can be retried with no migration of their records.
- **Success is read from the journal.** A night has succeeded if its jobs are complete, whatever became of its client. The note of success and the client's files are gone.
  The price is that a retry without an id, after a killed client or status 3, is new work if the night has completed meanwhile.
- **Without an id the whole submission is refused, and not one job.** The first design refused one job, as 0.3.0 did. The night's other programs would then complete under a second id,
  and the retry that the message advised would have repeated them.
- **The very same command is refused even for a complete program with no recorded write.** It may have written to a database of its own. A night with other parameters runs it, so a
  reading program holds up no later date.
- **Keeping a program is decided late.** Whether a needed SQL job gives the same bytes is known only once the retry has planned or run it. The program waits in the queue with its
  complete run intact (`KeptProgram`). A needed program that has written counts as changed whenever it runs again, since its output says nothing about its tables.
- **A retry does not compare loaded tables or outside files for a program.** The id is the user's word that this is the same work. The working folder and the interpreter do not count either,
  since Airflow starts each try in a new folder.
- **That opened a hole, which the first version missed.** `clean` reads a table and completes, the night fails, rows are appended, and the retry lets `store` overwrite the table from the kept output.
  The first attempt's snapshot had been released, so nothing stopped it. Keeping the snapshots of failed nights would hold dropped data for ever, and refusing to keep `clean` would stop
  many harmless retries. `KeptReadsGuard` fails only the write, going by the segments that the kept program read.
- **The first version also kept a program whose saved table had been replaced.** The job that needed it then billed the other rows, with status 0. `SavedTables` now looks for the try's
  segments at submission, which takes no guess. It matters only if a job that needs the program has yet to run.
- **A retry has its first attempt's clock and seeds.** Otherwise SQL with `now()` or `uuid()` would give other bytes in every retry, and the complete programs that need it would be refused.
  The seed comes from the first night's random id, since two pools may be given the same run id.
- **Earlier runs are in a document of their own.** The job's record is sent with every progress update, and held only 30. An hourly schedule needs more, so `/earlier-runs` keeps the last 1,000 that wrote. Of [older ones](bugs/retry-of-a-forgotten-run-repeats-its-writes.md) only the ids stay.
- **Streaming jobs and SQL that calls code get the salt that programs' functions had.** It is part of every stage's name in such a job, including stages without code. Salting only some stages
  would save a little in rare jobs. The setting that allows code does not decide it, because a night may give that to all its jobs: the analysed plan does.
- **A name belongs to whoever submitted its run.** This guards against mistakes and is no access control. An operator's retry under the same id leaves the owner as it was, or the scheduler's next night would be refused.

**Tests.** `RunIdTest` has each rule, `RetryHistoriesTest` plays random histories against four invariants, and `RetriesTest` goes through the command line.

## Fine points of a retry, and of nights that take turns

- A program is kept even if a loaded table that it read has changed. The programs that need it then may not remove that table's new rows, or write to it at all if rows were dropped.
- An SQL job's retry sees the time and the random values of its first attempt.
- A night has succeeded once all its jobs are complete, even if it was late or its client was killed. Only an id makes the next command a retry of it.
- A night that was given no id has its own id as its run id. `carpool history --json` shows it.

- A job that is run again and gives the same bytes does not rerun the plain SQL that needs it.

- **A name belongs to whoever submitted it.** Others can join or retry that run, but need `--replace` to replace its output. You are known by your account's name, or by `$CARPOOL_USER`.
- **Nights take turns.** A name has one job and one output, and a run with another `date` replaces both. So it waits, and says so, while
  a client waits for the earlier night or fetches an output of it, or while that night was detached and is unfinished. It then waits
  10 seconds more, so that a `get` can follow that night's `run`. Nights with no names in common never wait. Nor do the same jobs, unless they have another id.
- Running only some of a night's jobs again waits until its other jobs that need them have ended, since those must read their own night's run. `--replace` cancels them instead.
- A night whose client was interrupted is not waited for, except by another id: edit the query and run it again. `--replace` waits for none. The earlier `run` then
  exits with 1, and its jobs that need a replaced one are cancelled.
- Where time passes between `run` and `get`, as between two Airflow tasks, use `get --night RUN_ID`, or the night's name. It fails if another night has had its turn since.
  Use it too if another night may be submitted at that very moment: one that comes after `run` has exited, and before `get` has started, does not wait.
