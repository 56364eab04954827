# Open: A loop of small queries on local data fails, because finished queries still count against the limit

**How it shows.** A script makes a frame of 10 MB with `createDataFrame`, groups it and collects the result, once for each of 30 days. It keeps none of them. The 13th fails with "its stages hold over 122 MB of local data". A loop over pandas frames of 250,000 rows fails at the 23rd, where stock PySpark ran all 45. In a notebook server all sessions share this one allowance.

**Cause.** `Actions.recent` in spark/src/main/scala/carpool/spark/app/Actions.scala holds on to the last 32 shuffles, whatever their size, and evicts one only after a new one was accepted. Other stages are released only when the garbage collector happens to run. `Desk.requireRoom` in spark/src/main/scala/carpool/spark/shipped/Desk.scala counts them all.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** A loop of queries on `createDataFrame` fails once they add up to about 120 MB. Read the data from files.

**Test.** `known-bugs/run finished-queries-use-up-the-local-data-limit` is expected to fail. [Its folder](../known-bugs/finished-queries-use-up-the-local-data-limit/README.md) has the full description.
