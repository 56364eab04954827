# `input_file_name()` named the wrong file when the query also had a Python UDF

**How it showed.** All the lines of `bergen` were said to come from `oslo`. On a frame that was made from `textFile`, every name was empty.

**Cause.** As in Spark, the name is a thread's variable. A chunk held rows of several files, and Python's operators read many rows ahead. The reader that stands in for `textFile` never set the variable.

**Fix.** In a table that is loaded for `input_file_name()`, no chunk has rows of two files (`SourceSplits`). That holds for every operator that reads ahead, whereas rewriting the call into a column would have to pass through each of them. The text reader sets its split's file, start and length.

**Test.** `StockProgramsTest`, with the script `files.py`.

**Cost.** Such a query has at least one input, and so one output file, for each file that it reads. Over 50,000 files are left to Spark's own readers.
