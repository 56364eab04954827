# An overwrite deleted what a later run of a needed job had appended

**How it showed.** While `compact` ran, `ingest`, which it needs, was run again. `compact` then overwrote the table without the new rows.

**Cause.** A snapshot kept each write under its job's name, so the later run's rows counted as seen.

**Fix.** A write is also kept under its run. When a later night joins a running program, the program's record notes the runs that it began with
(`neededRuns`), and it sees and may remove only their writes. Running the need alone [waits](night-reads-rows-appended-after-its-submission.md).

**Test.** `TableSnapshotsTest.aRunningProgramNeitherSeesNorRemovesWhatALaterRunOfItsNeedHasAppended`.

**Cost.** Snapshots and jobs' records each have a new field, which older ones may lack.
