# Corrupt CSV records were not marked

**How it showed.** When every line had a field too many, `_corrupt_record` held that field, or null, and not the line.

**Cause.** Loading the files first made the program's column an ordinary one, so the lines looked well formed.

**Fix.** CSV and JSON with a column for corrupt records, under any name, are left to Spark's own readers.

**Test.** `StockProgramsTest`, with `odd_actions.py`.

**Cost.** Every node must reach such files, and their stage is neither coded nor reused.
