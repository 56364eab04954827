# Python's times shifted with the machines' zone

**How it showed.** On machines five hours behind UTC, a UDF and `collect()` saw 00:30 as 19:30 of the day before, and a filter lost the row.

**Cause.** The JVM and the session were in UTC, but PySpark converts timestamps in its process's own zone.

**Fix.** `PythonZone` gives every Python worker the session's zone as `TZ`, and the script follows the session when it changes its zone. A node without that zone's data fails the job, since the C library would use UTC. The locale is `C.UTF-8`.

**A hole in the first fix.** A script that set `TZ` to the value that it had already, such as `UTC`, still followed the session, and so saw other times than under Spark. `DifferentialTest` found that. Any assignment now counts.

**Test.** `StockProgramsTest`, with `time_zones.py`.

**Cost.** A script on machines that are not in UTC now sees UTC in `datetime.now()` too, unless it sets the session's zone. Each `spark.sql` call asks the JVM for the zone.
