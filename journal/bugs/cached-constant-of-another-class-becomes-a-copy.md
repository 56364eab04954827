# A cached object's reference to a shared constant became a copy

**How it showed.** A jar's objects referred to a `static final` constant that another class keeps, or that is mutable. After `cache()`, comparing that field with the constant by `==` gave false. So it did for a string literal, a small boxed number and `BigDecimal.ZERO`. A constant that cannot be copied, such as a formatter or a lambda, failed the job.

**Cause.** A cached RDD is stored as bytes. The copier knew only the immutable constants that a class keeps of itself.

**Fix.** `Constants` learns the `static final` fields of each of the program's classes once it is initialised, and what those hold in final fields, arrays and immutable lists and maps. The cache names such an object by its class and path. The reader takes its own only if that is equal, or has a state (`ObjectState`) that the writer's had. Otherwise the two processes differ, and neither object is right for every program: the reader gets a copy if the constant has its own `equals`, or is small and has only final fields, and else the job fails and names the constant. Interned strings and small boxes are interned again.

**Options not taken.** Taking the reader's constant in any state would give other values, as for an id that each process draws. A full copy of each constant in each batch would multiply the size of a cache whose constants refer to each other.

**What is left.** Other shared objects are [still copies](cached-objects-are-copies.md). So is a constant of over 4 kB that has its own `equals` or is an array, and one that replaces itself when it is serialised, as `List.of()` does.

**Test.** `WholeObjectsTest`, and `ProgramsWorld.java` in `StockProgramsTest`.

**Cost.** Each cached string is interned once, and each batch of 1 MB digests the constants that it refers to. This was not measured. A program whose tasks change a constant that its cached objects refer to may now be refused, where it got a copy of an early state.
