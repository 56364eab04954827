# `show` printed times in UTC without saying so

**How it showed.** A job in Europe/Oslo selected 00:30, and `show` printed 23:30 of the day before.

**Cause.** `show` formatted the rows in a fresh session.

**Fix.** It uses the zone that the job was submitted with, and names the zone below any table that has timestamps. A job that changes its zone as it runs is still shown in the submitted one, which that line makes plain.

**Test.** `NightFileTest.showPrintsTheFirstRowsOfATableOrOfText`, among the system tests.

**Cost.** One more line of output.
