# Open: `cache()` on an RDD silently zeroes its objects' transient and inherited fields

**How it shows.** A jar maps numbers to objects of a serialisable class. One field is `transient`, and one is inherited from a class that is not serialisable. The two fields add up to 1,000 and 500. After `cache()` both add up to 0, and the job is complete. Stock Spark gives the same sums with and without `cache()`, on a cluster too, since that level never serialises.

**Cause.** `CachedRDD.Packing.pack` in spark/src/main/scala/carpool/spark/app/CachedRDD.scala writes every cached object with the program's serialiser if that does not throw. It never checks that the object comes back whole.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** A cached RDD's objects lose their `transient` fields, and those of a parent class that is not serialisable. Cache only objects that serialise whole.

**Test.** `known-bugs/run cached-rdd-loses-fields-of-its-objects` is expected to fail. [Its folder](../known-bugs/cached-rdd-loses-fields-of-its-objects/README.md) has the full description.
