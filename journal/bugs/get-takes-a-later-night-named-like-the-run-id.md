# `get --night RUN_ID` gave a later run's output if the night was named like that id

**Found by** testing of the core against the record of clients' requests.

**How it showed.** `monday.toml` ran with `--run-id monday`, and then anew with `--run-id monday-2`. `get --night monday` gave the second run's rows.

**Cause.** `Lookup` took the latest night whose name or run id matched, and a night is named after its file.

**Fix.** It tries all run ids before any name. That holds for every command that takes a night.

**Test.** `LookupTest.aRunIdPrevailsOverTheNameOfALaterNight`. It was seen to fail without the fix.

**Cost.** None.
