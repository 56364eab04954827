# The next night kept an SQL job whose timestamps had yesterday's date

**How it showed.** Spark gives `to_timestamp('08:30')` today's date. After midnight, the same command kept the earlier output of a job that did so for a column.

**Found by.** A tester who used the pool as a client would.

**Cause.** `SeedsAndClock` did not know that this cast reads the clock.

**Fix.** A time of day gets the date of the night, in a literal and in a column (`WithDate`). So the job counts as one that reads the clock, and it gives the same rows on both sides of midnight.

**What it does not cover.** A cast of a whole array, map or struct, `from_json` and `from_csv`, and a program's queries [were dealt with later](time-of-day-in-json-or-an-array-keeps-its-date.md).

**Test.** Two tests of the night's clock in `SqlScriptTest`.

**Cost.** Nothing tells beforehand whether a column has such a text. So no job that casts a column of strings to a timestamp without a format is kept from one night to the next, nor are its stages from that cast on.
