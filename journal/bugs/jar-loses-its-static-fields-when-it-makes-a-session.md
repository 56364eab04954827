# A jar lost its static fields when it made a session

**Found by** testing of PySpark programs, jars and notebooks.

**How it showed.** A jar set a static field in a `foreach`, made its `SparkSession`, and then read 0 in new executors. Changing a file in `SparkFiles`' folder did the same.

**Cause.** A workspace, and so a set of executors, was keyed by the context's settings and files. Spark adds a setting with the first session.

**Fix.** A jar's Spark context keeps its first workspace. As on Spark, its tasks go on seeing the first settings and the first version of each jar. Any other changed file is written over.

**Test.** `ForeachTest#aJarKeepsItsStaticFieldsThroughASessionAChangedFileAndACancellation`.

**Cost.** None. Such a jar saves a start of executors.
