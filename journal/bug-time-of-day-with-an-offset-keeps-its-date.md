# Open: A time of day with an offset of its own keeps an earlier date in a program that is run again

**How it shows.** Spark gives a text such as `08:30:00+05:00` the date that it is at that offset. A program reads such a text from a CSV file as a `TIMESTAMP`, and is run again after midnight at that offset. It gets the earlier date, unless the date has also changed in its session's zone or in UTC. By the code, a restarted program can likewise reuse a stage that parsed such a text.

**Found by.** A review of [the fix for times of day](bug-time-of-day-in-json-or-an-array-keeps-its-date.md).

**Cause.** `TodaysDate` names a program's stages, and its copies of files, after the date in the parser's zone and in UTC. An offset in the data is not known when the name is made.

**State.** Open. That fix covers SQL jobs, and a program's texts that have no offset or are in UTC. No fix for other offsets has been tried. It is midnight at some offset at every moment, so a name that is always safe would have to change with every run. Each program would then copy such files again, and map such stages again after a restart, even where every text has a date.

**For users.** Put the date in the text, or read it as a string and add the date yourself.

**Test.** `known-bugs/run time-of-day-with-an-offset-keeps-its-date` is expected to fail.
