# A late retry gave Monday the answer of Tuesday

**Found by** reading `LateRetry`, before any release had it.

**How it showed.** `prepare` drops `staging` and creates it again, or saves `tmp` and renames it to `staging`. Monday's `publish` fails, Tuesday succeeds, and Monday is retried. The retry kept `prepare` and queued `publish`, which would have read Tuesday's rows.

**Cause.** `SavedTables.replacedByOthers` passes over each table that the program itself dropped or renamed, and `LateRetry` took that for proof that nothing was lost.

**Options.**

| Option | Outcome |
|---|---|
| Accept such a table if its segments are all the program's own | Not built. Equal writes share one entry of the log, so it cannot say whether the program left the table there or dropped it last. |
| **Count each dropped or renamed table as lost, under all its names** | Chosen. It refuses as release 0.5.0 did, and `--done` or `--redo` goes on. |

**Test.** `LateRetryTest.soDoesATableThatEachNightDropsAndCreates` and `soDoesATableThatEachNightRenamesIntoPlace`. Both were seen to fail without the fix.

**Cost.** A program that only drops a scratch table is in doubt too, if a job that needs it has yet to run.
