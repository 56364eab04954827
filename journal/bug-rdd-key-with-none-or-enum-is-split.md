# Open: An RDD key that holds `None` or a Java enum goes to several partitions, so one key gives several groups

**How it shows.** `reduceByKey` counts 7,000 records under 7 keys on four nodes. With tuples as keys it gives 7 totals of 1,000. It gives about 20 partial totals, with exit status 0, when the key is a frozen dataclass that holds `None` (Python 3.11), a frozenset that holds `None`, or a Java record that holds an enum. Stock PySpark in local mode gives 7. Joins and `distinct` route keys in the same way.

**Cause.** These hashes come from addresses, which differ between processes. `Keys.portable` in spark/src/main/scala/org/apache/spark/carpool/Keys.scala looks only into Scala tuples. PySpark's `portable_hash`, which spark/src/main/resources/carpool/spark/shipped/carpool_daemon.py leaves in place, looks only into tuples too.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** An RDD's key is split over several partitions if it is a record that holds an enum, or a frozen dataclass or set that holds `None`. Use tuples as keys.

**Test.** `known-bugs/run rdd-key-with-none-or-enum-is-split` is expected to fail. [Its folder](../known-bugs/rdd-key-with-none-or-enum-is-split/README.md) has the full description.
