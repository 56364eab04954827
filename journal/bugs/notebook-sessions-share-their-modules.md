# Notebooks shared their modules

**How it showed.** A second session's `rules.py` was refused, its UDFs ran the first session's, and a third session could no longer read a CSV file.

**Cause.** Spark's isolation of artifacts was off, and every stage was shipped with the one folder.

**Fix.** A notebook's server isolates artifacts, and `AddedFiles` gives a stage only those of its own session. They are also part of the key by which a recent shuffle is reused.

**Test.** `StockProgramsTest.eachNotebookHasItsOwnModules`.

**Cost.** Each session has Python workers of its own.
