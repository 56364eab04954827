# Open: Python keeps its time zone once a script has cached an RDD

**Found by** the audit of the promises.

**How it shows.** A script caches an RDD, sets the session's zone, and collects a timestamp. The `datetime` is in the earlier zone, even if the RDD holds no times.

**Cause.** This is the cost of the fix for [the times of RDDs](rdd-datetimes-shift-when-the-zone-is-set-later.md). A cached `datetime` has no zone, so it would mean another instant after a change.

**A failed attempt.** Python went on following the session, and each RDD kept the zone of its first use. That [lost rows of a join](cached-lookup-gives-its-zone-to-later-rdds.md).

**Not tried.** Python could stop following only for a cache that holds times. But a cache is filled later and on other nodes, and may hold times as text or inside any object. A wrong guess would give an answer that Spark gives in no zone, while today's is Spark's on a machine in the earlier zone.

**State.** Open, with [a script](../../known-bugs/python-keeps-its-zone-after-an-rdd-is-cached/README.md).
