# A script and its Python functions disagreed about the time zone

**Found by** the testing of clients and connectors.

**How it showed.** A UDF saw 21:00 where the script had put 12:00, in a `newSession()` with another zone, or after the script had set `TZ` and deleted it. After the second session's next `sql`, the script collected 21:00 too.

**Cause.** The script and the shipping of its functions each asked for the active session's zone, at different moments. PySpark changes the active session in calls such as `createDataFrame`. Nothing noticed that `TZ` was deleted.

**Fix.** The script follows the default session, which is the one from `getOrCreate`. It always tells `PythonZone` which zone it has, and its functions get that one. Deleting `TZ` goes back to the session's zone.

**Test.** `StockProgramsTest`, with `one_python_world.py`. On 0.4.0 that script was seen to print the wrong line.

**Cost.** Each `sql` and `conf.set` makes one more call to the JVM, which is not measured.

**What it does not cover.** Python follows a change of the session's zone, as docs/python.md says, while under Spark it stays in its machine's zone. [It stops once an RDD may hold times](rdd-datetimes-shift-when-the-zone-is-set-later.md). A script that sets `TZ` itself keeps one zone throughout.
