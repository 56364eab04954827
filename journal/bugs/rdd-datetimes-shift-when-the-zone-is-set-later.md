# The `datetime` values of an RDD shifted if the session's zone was set later

**Found by** the testing of clients and connectors.

**How it showed.** A script made two frames of the same `datetime`, one from a list and one from an RDD, and then set `spark.sql.session.timeZone`. Their join had no row, and in Spark it has one.

**Cause.** Python follows the session's zone. The list was converted at once, and the RDD only when an action ran.

**Fix.** Python stops following the session once the script has cached an RDD, or made a frame with timestamps from one. From then on it keeps one zone, as under Spark, until the context stops.

**A failed attempt.** Each RDD kept the zone of its first use. That [mixed two zones in one script](cached-lookup-gives-its-zone-to-later-rdds.md).

**Not chosen.** Python could stop following at its first conversion of any time. That would equal Spark in every case, but would change the results of many more scripts that rely on docs/python.md.

**Test.** `StockProgramsTest`, with `one_python_world.py`. On 0.4.0 that script was seen to print the wrong line.

**Cost.** A script that caches an RDD, and sets the session's zone only afterwards, now collects times in the earlier zone. It should set the zone first.

**What it does not cover.** Until Python stops following, a `datetime` that the script or a UDF hands to Spark after a change is in the new zone, as documented.
