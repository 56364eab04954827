# A time of day in `from_json`, `from_csv` or a nested cast kept an earlier night's date

**How it showed.** Spark gives today's date to a text such as `08:30` that it reads as a timestamp. An SQL job that did so in `from_json`, `from_csv` or a cast of a whole array, map or struct was kept after midnight, with yesterday's date. A program that read such a CSV or JSON file got the date on which the pool first copied it.

**Found by.** A developer, while fixing [the plain cast](rerun-keeps-yesterdays-date-for-a-time-of-day.md).

**Cause.** Spark's parsers read the clock themselves. `SeedsAndClock` knew only of a cast of one text, and only in SQL jobs.

**Fix.** `TodaysDate` finds what may parse a timestamp without a format: casts at any depth, variants, `from_json`, `from_csv`, `from_xml`, `TRANSFORM` and the readers of files. Such a stage of an SQL job is named after its night. A program's stage, and its copy of such files, is named after the date in the parser's zone and in UTC.

**What it does not cover.** As in Spark, a job that runs across midnight can give both dates. A time of day with an offset of its own, such as `08:30+05:00`, needed [another fix](time-of-day-with-an-offset-keeps-its-date.md).

**Test.** `SqlScriptTest.whatMayGiveTodaysDateToATimeOfDayIsNotKeptForAnotherNight`, and `TodaysDateTest` for programs.

**Cost.** Such an SQL job is not kept from one night to the next. A program copies CSV or JSON files that have a `TIMESTAMP` column again each day, and one that is restarted after midnight maps such stages again. A `timestampFormat` avoids all of that.
