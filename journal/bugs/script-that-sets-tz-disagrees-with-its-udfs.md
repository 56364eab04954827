# A script that set TZ and its own functions saw different times

**How it showed.** A script set `TZ` to UTC, in a session whose zone was Europe/Oslo. It collected a row as 23:30, and its UDF got 00:30 of the next day. Under stock Spark both see 23:30.

**Found by.** A tester of [the fix for Python's time zone](python-times-shift-with-the-nodes-time-zone.md).

**Cause.** The script kept its own zone, and its workers always had the session's.

**Fix.** Once a script has set `TZ`, it tells `PythonZone`, and each later stage carries that value, unless `spark.executorEnv.TZ` names another.

**A failed attempt.** Adding the value when a function is pickled missed a UDF that had been used before, since PySpark pickles it once. A second tester found that.

**Test.** `StockProgramsTest`, with the last case of `time_zones.py`.

**Cost.** None.
