# A script's retry after midnight still computed another day, in five common forms

**How it showed.** A script failed before midnight and was retried after it. It computed the new day and exited with 0 if it took the date of a `now()` from a `WITH` clause, a view or a variable, wrote `DATE 'yesterday'`, or read the clock within `IDENTIFIER`.

**Found by.** A tester of [the first fix](resumed-script-reads-the-clock-anew.md).

**Cause.** `RunDate` let a bare `now()` pass as a stamp, whatever later computed with that column. The last two forms are constants by the time that the statement is analysed.

**Fix.** `ClockUses` follows each stamp through the statement, and any computation with one stops the retry. So does putting one in a variable. `'today'` and its like are found in casts, and in the text of the statement and its views. The clock within `IDENTIFIER` or after `TIMESTAMP AS OF` is found in the statement's text.

**Test.** `ScriptResumeTest.aRetryOnALaterDateStampsRowsButComputesNoOtherDay` has the five forms and some of their siblings. On a real pool, the tester's script now has all five refused.

**Cost.** More retries on a later date are refused, such as one that only sorts by a stamp or keeps it in a variable.

**What it does not cover.** A stamp that one statement saves in a table, and of which a later one takes the date.
