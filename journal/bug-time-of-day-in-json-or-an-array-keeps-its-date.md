# Open: A time of day in `from_json`, `from_csv` or a nested cast keeps an earlier night's date

**How it shows.** Spark gives today's date to a text such as `08:30` that it reads as a timestamp. An SQL job that does so in `from_json`, `from_csv` or a cast of a whole array, map or struct is kept after midnight, with yesterday's date. By the code, a restarted program can likewise reuse a stage that made any such cast before midnight.

**Found by.** A developer, while fixing [the plain cast](bug-rerun-keeps-yesterdays-date-for-a-time-of-day.md).

**Cause.** `SeedsAndClock` knows only of a cast of one text, and only in SQL jobs.

**State.** Open, and not tried. Spark's parsers read the clock themselves, so each job that parses a timestamp this way would have to count as one that reads the clock, in its stages' ids too.

**For users.** Read the field as a string and cast that, or give `--again`.

**Test.** `known-bugs/run time-of-day-in-json-or-an-array-keeps-its-date` is expected to fail.
