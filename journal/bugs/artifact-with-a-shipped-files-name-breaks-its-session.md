# A notebook's artifact with the name of a shipped file broke its session

**How it showed.** After `carpool connect --files rates.txt`, `addArtifacts` of another `rates.txt` was refused, and that session could no longer read CSV files. A jar of such a name was accepted, and the tasks got the shipped one.

**Cause.** The shipped files are linked into each session's folder. Spark will not replace a file there, and tried again for each task that it ran in the server.

**Fix.** `AddedFiles` removes the link first, so the session's own file prevails for that session, as in Spark.

**Test.** `StockProgramsTest.eachNotebookHasItsOwnModulesAndFiles`, which is compared with stock Spark's Connect server. It has no jar.

**Cost.** None.
