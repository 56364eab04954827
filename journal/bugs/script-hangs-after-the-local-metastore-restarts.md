# A script hung after the local metastore was started again

**Found by** testing of a warehouse's nights under faults.

**How it showed.** The metastore was killed during an insert, and `carpool up` followed. After 300 s the script had not ended. `status` did not mention a dead metastore.

**Cause.** The server drew a new port and password at each start, and Hive's client kept trying the old ones, in several nested loops.

**Fix.** The server keeps its password, and its port if that is free, so running programs connect again. Hive's handler repeats a call once, and not ten times. `status` says when the metastore is down.

**Test.** `LocalMetastoreTest.aRunningProgramGoesOnOnceItHasBeenStartedAgain`. It was seen to fail without the fix.

**Cost.** The password lasts as long as the metastore. Its server still admits only processes of the pool's user.
