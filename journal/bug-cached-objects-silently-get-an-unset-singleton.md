# Cached objects got a singleton that had never been set up

**How it showed.** Cached records referred to a singleton that each executor sets up once. An executor was killed, and its successor read the cache with its own, empty singleton. The job completed with wrong sums.

**Found by.** A tester of [the fix for cached constants](bug-cached-constant-of-another-class-becomes-a-copy.md), which had caused it.

**Cause.** The digest by which two processes compare a constant left out every field that a method sets on finding it null, and the insides of most of the JDK's classes, such as `BitSet`.

**Fix.** Such a field is left out only if it is private, and each method that reads it makes it and takes no arguments. An object of the JDK's or of a library's counts with its serialised form. If it has none and can change, it equals only itself.

**Test.** `WholeObjectsTest.aSingletonThatWasNeverSetUpDoesNotPassForOneThatWas`.

**Cost.** Such a job can now fail and name the singleton, where Spark would compute the lost partition again. That is [a known issue](bug-cache-that-refers-to-a-lazy-table-or-a-singleton-is-refused.md).
