# Hive and Joda-Time kept an earlier job's default time zone

**Found by** the testing of clients and connectors.

**How it showed.** After a jar had set its default zone to Chicago, an unrelated script stored 12:00 as 06:00 in a Hive text table, and read some dates as the day before.

**Cause.** Hive keeps the zone in thread-locals of the executor's task threads, and Joda-Time in a static field.

**Fix.** `OwnRegistries` clears those thread-locals before each input, and gives each program its own default for Joda-Time.

**Test.** `TenantsTest`. It was seen to fail without the fix.

**Cost.** Hive makes its formats anew for each input.
