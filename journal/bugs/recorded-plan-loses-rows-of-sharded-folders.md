# A recorded plan lost rows of folders that two shards had

**How it showed.** `reference --plan` counted 1,000 of a day's 2,000 rows, when two shards had each loaded a folder of that day.

**Cause.** `RecordedInputs` merged all files of a folder into one run of rows, so pruning looked in the wrong chunks.

**Fix.** Only neighbouring files are merged. Plans that are already written have all that this needs.

**Test.** `RecordedInputsTest`.

**Cost.** None.
