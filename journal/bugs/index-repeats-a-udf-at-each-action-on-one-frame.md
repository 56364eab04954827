# An index repeated a UDF at each action on one frame

**Found by** testing of the fixes to programs.

**How it showed.** On a table with an index, two `collect`s of one frame, or a `zipWithIndex` of its RDD, sent each alert twice. Spark sends it once.

**Cause.** The UDF ran above the index, in the query's last stage. Each action runs that stage again, whereas Spark has the UDF beneath a shuffle that it reuses.

**Fix.** Such an exchange reads no index, unless the query is only saved.

**Test.** `SharedScriptsTest#aProgramsQueriesFoundAnIndexAndAFunctionRunsAboveIt`.

**Cost.** That query shuffles its own rows. It was not timed.
