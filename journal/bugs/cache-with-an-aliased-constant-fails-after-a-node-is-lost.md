# A cache that referred to a constant which two classes keep failed its job when a node was lost

**How it showed.** Cached records referred to a constant that a second class kept too, as in `static final Unit UNIT = Units.GRAM`. A node was killed, and the job failed because mapping its partition again "gave other rows".

**Found by.** A tester of [the fix for cached constants](cached-constant-of-another-class-becomes-a-copy.md), which had caused it.

**Cause.** A value was named after the first class in which a process met it, in the order of a hash set. Two nodes thus wrote other bytes for the same rows.

**Fix.** `Constants` names a value after the class whose initialiser uses none of the others that keep it. That class made it, so it is initialised wherever the value exists. Among the rest it takes the shortest path, since a second tester found a constant that another one holds in a field.

**Rejected.** Taking the first class by name would still depend on whether another task had initialised the second class.

**Test.** `WholeObjectsTest.aConstantThatTwoClassesKeepHasTheNameOfTheOneThatMadeIt`.

**Cost.** The class files of such classes are read once more.
