# With `--trust rolling`, the loss of a recent day passed if dates ended in the year

**Found by** testing of the operator's tools and the store.

**How it showed.** A source moved a scan from `day=01-03-2026` to the next day, and still had `day=27-02-2026`. The append succeeded, and the table had that scan twice.

**Cause.** A lost day counted as the oldest unless it was certainly later than another. The readings with the day first and with the month first disagree after every change of month, and months' names were ignored.

**Fix.** The test is turned round. `DateOrder` keeps the readings that fit all of the table's dates, and a loss is excused only if it is the oldest in each. It knows English months, dates without separators, and folders in any order of units.

**Test.** `TrustedSourceTest.onlyTheOldestDayMayGoHoweverDatesAreSpelt` and `aLostDayWhoseOrderCannotBeToldIsNotTheOldest`. Both fail on 0.6.0.

**Cost.** A source whose dates cannot be ordered, as with months in another language, needs `--confirm-new` or `--trust new-rows`.

**Limits.** A lone number without a year, as in `month=12`, still counts as a serial number.
