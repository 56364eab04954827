# `cache()` on an RDD zeroed its objects' transient and inherited fields

**How it showed.** A `transient` field, and one from a parent class that is not serialisable, were 0 after `cache()`, and the job was complete.

**Cause.** Spark keeps the very objects at that level. `CachedRDD` wrote them with the program's serializer.

**Fix.** At a level that keeps objects, `WholeObjects` writes them. It is Java's serialisation, except that an object which that would refuse, or of which it could lose a field, is copied field by field. Cycles and hash tables survive. A Scala `@transient lazy val` is left out and computed again. An object that belongs to its process, such as a thread, a lambda that is not serialisable or most such classes of the JDK's, is refused with advice. Other levels use the program's serializer, as in Spark.

**Holes in the first fix.** A library's hash table was copied slot by slot, so it no longer found members that hash by their addresses: one that has its own `writeObject` is now left to it. A constant such as `Unit.GRAM` came back as a copy, so `==` was false: an immutable one that its class keeps in a `static final` field is now looked up. A dynamic proxy and a `Charset` failed the job. So did a class that makes an uncopyable field again by itself, which had worked before. Now such a field is left out if a method sets it on finding it null (`FirstUse`), and the object is left to Java's serialisation if it has a `readObject` or the like. [Other constants](cached-constant-of-another-class-becomes-a-copy.md) followed later.

**Options not taken.** Kryo with transient fields cannot write records, and loses the fields of a collection's subclass. Setting the lost fields after Java has read an object comes too late for the key of a hash table. Computing the RDD again would not give every reader the same rows.

**Test.** `StockProgramsTest`, with `ProgramsWorld.java` and `Unportable.java`.

**Cost.** Such a cache is no longer written with Kryo, so it is larger and slower for a program that chose Kryo. A transient field that holds something which cannot be copied used to be dropped, and now fails the job unless its class makes it again. An object that has its own `readObject` is written twice, the first time as a trial.
