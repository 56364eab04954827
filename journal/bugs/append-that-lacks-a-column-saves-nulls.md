# `saveAsTable` in append mode filled a missing column with nulls

**How it showed.** A DataFrame that had lost a column was appended to a table, which gained rows with nulls there. Stock Spark refuses that.

**Found by.** A tester who used the pool as a client would.

**Cause.** For a table of any catalog but its own, Spark fills in what is missing.

**Fix.** `SaveAsTable` first checks the columns and their fields as Spark does for its own tables, and so throws an `AnalysisException`.

**Test.** `names.py` in `StockProgramsTest`.

**Cost.** None.
