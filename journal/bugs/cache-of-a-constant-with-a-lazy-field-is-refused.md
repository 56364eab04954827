# A cache could not be merged if its constant had a field that is computed on first use

**How it shows.** A jar's cached objects refer to a constant whose getter fills a field on first use. The job fails and names it, if the node that reads the cache has not called that getter.

**Found by.** A tester of [the fix for singletons that were never set up](cached-objects-silently-get-an-unset-singleton.md), which caused it.

**Cause.** Every field counts when two processes compare a constant, but for Scala's lazy values.

**Earlier attempts.** Two attempts to recognise such a field by its class's code both let an empty singleton pass for one that was set up. That gave wrong answers, which is worse.

**For users.** Compute the field in the constructor, or use a Scala `lazy val`.

**An attempt for 0.5.0.** A copy of the constant in the cache let such a program complete. It also [gave a wrong sum](cache-that-refers-to-a-lazy-table-or-a-singleton-is-refused.md) for a singleton that tasks changed later, and was not kept.

**Fix.** A task that merges partitions now [copies the constant from the executors that cached it](cache-that-refers-to-a-lazy-table-or-a-singleton-is-refused.md), with that page's test and limits. No field has to be recognised.
