# `report NAME` did not know a name that `history` showed

**Found by** the testing of the whole pool against its promises.

**How it showed.** After `carpool run reach.sql`, `history` had the name `reach`, and `carpool report reach` said that there was no such night.

**Cause.** For a night without a name, `history` shows its first job's. `Lookup` compared only real names.

**Fix.** It tries the shown name too, after all else.

**Test.** `LookupTest.aNightWithoutANameIsFoundAsHistoryShowsIt`. It was seen to fail without the fix.

**Cost.** None.
