# `DataFrame.inputFiles()` was empty for a frame that reads files

**How it showed.** A script counted the rows of two CSV files, and `inputFiles()` then gave an empty list.

**Cause.** Spark looks for the files in the optimised plan, where `FileTables` had put a table in their place.

**Fix.** `InputFiles` answers the call from a plan that is optimised without our rules, so asking loads nothing. As in Spark, a frame that is read from a cache lists no files.

**Test.** `StockProgramsTest`, with the script `files.py`.

**Options that we rejected.** Putting the table in only when the plan becomes physical would change the sizes by which joins are chosen, and so the files of existing jobs.

**Cost.** None.
