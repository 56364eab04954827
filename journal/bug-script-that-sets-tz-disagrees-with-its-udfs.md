# A script that set TZ and its own functions saw different times

**How it showed.** A script set `TZ` to UTC, in a session whose zone was Europe/Oslo. It collected a row as 23:30, and its UDF got 00:30 of the next day. Under stock Spark both see 23:30.

**Found by.** A tester of [the fix for Python's time zone](bug-python-times-shift-with-the-nodes-time-zone.md).

**Cause.** The script kept its own zone, and its workers always had the session's.

**Fix.** Once a script has set `TZ`, each function that it ships carries that value, unless `spark.executorEnv.TZ` names another.

**Test.** `StockProgramsTest`, with the last case of `time_zones.py`.

**Cost.** None.
