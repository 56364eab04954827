# A needed program hid the table that it had appended to

**How it showed.** A job that needed the program `ledger` read only that night's rows under the name `ledger`, and not the table.

**Cause.** A program's one write is its output, and a needed output hides a table of its name.

**Fix.** An output does not hide a table that its program wrote to, whether by an append or by an overwrite of partitions. `needs = { fresh = "ledger"
}` still gives only the written rows.

**Test.** `TableChangesTest.aProgramsOutputHasOnlyTheRowsThatItWroteAndDoesNotHideTheirTable`,
`TableSnapshotsTest.aProgramsOutputDoesNotHideTheTableThatItWasSavedTo`.

**Cost.** A job that relied on seeing only the new rows must give them another name.
