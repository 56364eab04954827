# Cached objects got a singleton that had never been set up

**How it showed.** Cached records referred to a singleton that each executor sets up once. An executor was killed, and its successor read the cache with its own, empty singleton. The job completed with wrong sums.

**Found by.** A tester of [the fix for cached constants](cached-constant-of-another-class-becomes-a-copy.md), which had caused it.

**Cause.** The digest by which two processes compare a constant left out every field that a method sets on finding it null, and the insides of most of the JDK's classes, such as `BitSet`.

**Fix.** Every field now counts, but for Scala's lazy values. An object of the JDK's or of a library's counts with its serialised form. If it has none and can change, it equals only itself.

**A failed attempt.** At first a field was still left out if each method that reads it also makes it. A second tester got wrong sums from a getter with a default, and found that a `SimpleDateFormat` never equalled another. That now counts with its pattern and zone.

**Test.** `WholeObjectsTest.aSingletonThatWasNeverSetUpDoesNotPassForOneThatWas`.

**Cost.** A constant with a field that it computes on first use now differs between a process that has used it and one that has not, so `WholeObjectsTest` no longer demands that it be shared. Such a job can now fail and name the singleton, where Spark would compute the lost partition again. That is [a known issue](cache-that-refers-to-a-lazy-table-or-a-singleton-is-refused.md).
