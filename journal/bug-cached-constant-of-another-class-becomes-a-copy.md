# Open: A cached object's reference to a shared constant can become a copy

**How it shows.** A jar's objects refer to a `static final` constant that another class keeps, or that is mutable. After `cache()`, comparing that field with the constant by `==` gives false. Stock Spark's cache in memory keeps the very objects, so there it gives true.

**Cause.** A cached RDD is stored on the nodes as bytes, so that every reader gets the same rows. The copier knows only the immutable constants that a class keeps of itself.

**State.** Open. Two fixes made the copier keep every field, and a class's own constants. Finding constants in any other class has not been tried.

**For users.** Compare with `equals`, or use an enum.

**Test.** `known-bugs/run cached-constant-of-another-class-becomes-a-copy` is expected to fail.
