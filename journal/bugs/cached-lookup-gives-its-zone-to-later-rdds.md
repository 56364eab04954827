# A cached RDD without any times shifted the times of an RDD that it joined

**Found by** the testing of this release's fixes. No release had it.

**How it showed.** A script cached a lookup, set the session's zone, and joined the lookup to an RDD that it filtered by time. Nine of 24 rows were lost.

**Cause.** The first fix for [the times of RDDs](rdd-datetimes-shift-when-the-zone-is-set-later.md) gave the lookup's zone to the whole join, while the script itself was in the new zone.

**Fix.** That fix was replaced. The script and all its functions always have the same zone.

**Test.** `StockProgramsTest`, with `one_python_world.py`, compares a cached RDD's time with the script's. It was seen to fail without the fix.

**Cost.** See that page.
