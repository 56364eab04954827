# `cache()` on an RDD zeroed its objects' transient and inherited fields

**How it showed.** A `transient` field, and one from a parent class that is not serialisable, were 0 after `cache()`, and the job was complete.

**Cause.** Spark keeps the very objects at that level. `CachedRDD` wrote them with the program's serializer.

**Fix.** At a level that keeps objects, `WholeObjects` writes them. It is Java's serialisation, except that an object which that would refuse, or of which it could lose a field, is copied field by field. Cycles and hash tables survive. A Scala `@transient lazy val` is left out and computed again. An object that belongs to its process, such as a thread, a lambda that is not serialisable or most such classes of the JDK's, is refused with advice. Other levels use the program's serializer, as in Spark.

**Options not taken.** Kryo with transient fields cannot write records, and loses the fields of a collection's subclass. Setting the lost fields after Java has read an object comes too late for the key of a hash table. Computing the RDD again would not give every reader the same rows.

**Test.** `StockProgramsTest`, with `ProgramsWorld.java` and `Unportable.java`.

**Cost.** Such a cache is no longer written with Kryo, so it is larger and slower for a program that chose Kryo. A transient field that holds something which cannot be copied used to be dropped, and now fails the job.
