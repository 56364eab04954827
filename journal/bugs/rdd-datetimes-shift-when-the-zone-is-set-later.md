# The `datetime` values of an RDD shifted if the session's zone was set later

**Found by** the testing of clients and connectors.

**How it showed.** A script made two frames of the same `datetime`, one from a list and one from an RDD, and then set `spark.sql.session.timeZone`. Their join had no row, and in Spark it has one.

**Cause.** Python follows the session's zone. The list was converted at once, and the RDD only when an action ran.

**Fix.** `PythonZone.fix` gives an RDD's functions their zone when the RDD first runs or becomes a frame. RDDs that are made from it get the same zone, so its cached and shuffled values keep their meaning too.

**Not chosen.** Python could stop following the session after its first conversion. That would equal Spark in every case, but would silently change the results of scripts that rely on docs/python.md.
Fixing a UDF's zone when its frame is made would let the UDF and `collect` disagree about one row.

**Test.** `StockProgramsTest`, with `one_python_world.py`.

**Cost.** Each action of a script walks its RDD's lineage once more, which is not measured.

**What it does not cover.** A `datetime` that the script or a UDF hands to Spark after the change is in the new zone, as documented.
