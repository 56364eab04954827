# `TRANSFORM` could not open a shipped script

**Found by** the testing of clients and connectors.

**How it showed.** `TRANSFORM(id) USING 'sh label.sh'` with `--files label.sh` failed with "cannot open label.sh".

**Cause.** Spark starts the command in `SparkFiles.getRootDirectory()`, which was the shared executor's folder. Only `SparkFiles.get` was pointed at the program's files. A jar's `pipe` starts in the executor's working folder too.

**Fix.** `OwnFolder` gives the program's folder to both methods of `SparkFiles` and to `pipe`.

**Test.** `StockProgramsTest.aTasksCommandStartsAmongTheShippedFiles`.

**Cost.** An executor changes two more classes when it meets its first program, which is not measured.
