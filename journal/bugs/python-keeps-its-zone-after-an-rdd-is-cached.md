# Python kept its time zone once a script had cached an RDD

**Found by** the audit of the promises.

**How it shows.** A script caches an RDD, sets the session's zone, and collects a timestamp. The `datetime` is in the earlier zone, even if the RDD holds no times.

**Cause.** This is the cost of the fix for [the times of RDDs](rdd-datetimes-shift-when-the-zone-is-set-later.md). A cached `datetime` has no zone, so it would mean another instant after a change.

**A failed attempt.** Python went on following the session, and each RDD kept the zone of its first use. That [lost rows of a join](cached-lookup-gives-its-zone-to-later-rdds.md).

**Not tried.** Python could stop following only for a cache that holds times. But a cache is filled later and on other nodes, and may hold times as text or inside any object. A wrong guess would give an answer that Spark gives in no zone, while today's is Spark's on a machine in the earlier zone.

**Fix.** A cache that no action has filled holds nothing, so Python now follows the session until one has (`PythonZone.wasComputed`). From then on, a change of the session's zone raises an error and no longer passes in silence.
The same holds after a frame with timestamps was made from an RDD, and now for checkpoints too. A script that sets `os.environ["TZ"]` keeps that zone in Python, as it does under Spark, and may change the session's at will.

**Not chosen.** The error could wait until a timestamp is converted, which would spare scripts that never do. But functions convert them too, in other processes, and `datetime.fromtimestamp` does so without PySpark.

**Test.** `StockProgramsTest.aScriptFailsRatherThanSplitAKeyOrShipADamagedFile` changes the zone before and after a cache is filled.

**Cost.** A script that changes the zone so late now fails, until it sets the zone first or sets `TZ`.
