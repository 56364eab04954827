# A time of day with an offset of its own kept an earlier date in a program that was run again

**How it showed.** Spark gives a text such as `08:30:00+05:00` the date that it is at that offset. A program read such a text from a CSV file as a `TIMESTAMP`, and was run again after midnight at that offset. It got the earlier date, unless the date had also changed in its session's zone or in UTC.

**Found by.** A review of [the fix for times of day](time-of-day-in-json-or-an-array-keeps-its-date.md).

**Cause.** `TodaysDate` named a program's stages, and its copies of files, after the date in the parser's zone and in UTC. An offset in the data is not known when the name is made, and it is always midnight at some offset.

**Fix.** Those names now also hold the salt of the stages that run the program's functions. It changes with each run, but not for a restart or an identical rerun after a fault, so P5 holds.
A notebook has one salt for days, so its names also hold the quarter of an hour. Every time zone in use has its midnight at the start of one.
A run drops the earlier runs' copies of this kind before it makes its own, so that runs which fail do not fill the disks.

**What it does not cover.** A run that lasts across midnight at the offset, with its restarts, can keep the date that it saw first. So can a notebook, for under 15 minutes, at an offset that no time zone has.

**Test.** `TodaysDateTest.aTimeOfDayWithAnOffsetIsKeptOnlyForARestart`.

**Cost.** A program copies CSV or JSON files that have a `TIMESTAMP` column in each run, where it did so once a day. A notebook copies them in each quarter of an hour in which it reads them. A rerun after a cancel or the program's own failure maps the stages that parse timestamps again. [A later fix](rerun-maps-again-whatever-parses-a-timestamp.md) limits all of that to rows that do have such a text.
