# A night's retry was refused if a complete script had created a table in the lake

**Found by** the testing of the operator's tools.

**How it showed.** A script created a lake's table, and a job that needed it failed. The retry was refused, because the table's rows had "since been replaced or dropped".

**Cause.** The log of writes says `create table` for both kinds of table, and `SavedTables` looked for this one among the pool's.

**Fix.** It now leaves out a table with a database in its name that the program's recorded reads lack. Those have each of the pool's tables that it changed, in 0.4.0's records too.

**Test.** `RunIdTest.aProgramIsKeptAfterItHasCreatedATableInALake`. It was seen to fail without the fix.

**Cost.** A resumed script has only its last try's reads. So a pool's table in another database than the default is not checked if only an earlier try wrote to it.
