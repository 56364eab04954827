# An append doubled a nightly export that has a column with its time

**Found by:** testing of loads and tables.

**How it showed.** `orders.csv` had 100 orders on one night and 110 on the next, each with `exported_at`. Two appends left 210 rows.

**Cause.** A changed file outside partition folders counted as new unless it repeated one of 17 sampled rows, and one changing column hid them all.

**Fix.** Plain folders now have the rule of partitions. An append is refused if a file that the table had from that folder has changed or gone, however the new files are named. That includes an export which gets a new name each night, and a glob whose earlier folder has gone.

**Test.** `SafeAppendTest`: `aFixedNameBringsNewRowsOnlyIfTheyAreConfirmed` and `aFileThatWasRenamedAndChangedInEveryRowIsRefusedHoweverItIsNamed`. Both were seen to fail on the code of 0.4.0, which added the changed file's rows to the old ones without asking.

**Tried or rejected.** A hash for each column of a sample would be one more guess: it misses an export whose rows were corrected.

**Cost.** A fixed name that brings only new rows needs `--confirm-new` each night, and so does an inbox that is emptied. A new folder for each delivery needs no option.
