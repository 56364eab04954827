# A night file replaced a script's own `SET`

**Found by** testing of SQL scripts on a lake.

**How it showed.** A script had `SET hivevar:today=${day}`. Under a night file, `${today}` was the calendar's date, and another day's partition was overwritten.

**Cause.** `Parameters` let a night's parameter prevail over an earlier `SET` if the reference had no prefix.

**Fix.** After a `SET`, every spelling of that variable is left to Spark, as it is without a night file. `SqlOutline` keeps a `SET` in a comment or a string from counting.

**Test.** `GivenValuesTest.aScriptsOwnSetPrevailsOverTheNightsValues`. It was seen to fail without the fix.

**Cost.** SQL that used `SET` as a default for a night's parameter must drop that statement.
