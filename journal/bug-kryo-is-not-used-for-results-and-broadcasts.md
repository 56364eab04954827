# Open: With Kryo chosen, `collect` and broadcasts still use Java's serialisation, which silently zeroes fields

**How it shows.** A jar runs with `spark.serializer` set to Kryo. Its class `Parcel` is serialisable, and inherits its weight from a library's class that is not. After a shuffle, 100 parcels weigh 500 g. After `collect()` they weigh 0, and so does a parcel that was broadcast. The job is complete. If the class is not serialisable at all, which is the usual reason to choose Kryo, both fail with `NotSerializableException`. Stock Spark gives the right answer in every case.

**Cause.** `ResultRDD.compute` in spark/src/main/scala/carpool/spark/app/ResultRDD.scala calls `Internals.serialise`, and `Packer.pack` in spark/src/main/scala/org/apache/spark/carpool/Packer.scala calls `Utils.serialize`. Both are always Java's.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** Results and broadcasts use Java's serialisation even if you chose Kryo, so objects can lose fields. Use classes that Java serialises whole, and put no broadcast inside another.

**Test.** `known-bugs/run kryo-is-not-used-for-results-and-broadcasts` is expected to fail. [Its folder](../known-bugs/kryo-is-not-used-for-results-and-broadcasts/README.md) has the full description.
