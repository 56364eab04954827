# A barrier stage ran as an ordinary one

**How it showed.** The tasks of `rdd.barrier()` were not started together, and `BarrierTaskContext.get()` failed with a `ClassCastException`. In a script, MLlib failed with only "'JavaPackage' object is not callable".

**Found by.** A developer, while comparing programs with stock Spark.

**Cause.** The pool's scheduler has no barrier, and MLlib is not among its jars.

**Fix.** A barrier stage is refused before any of its tasks runs. A script's call of a class that the JVM lacks names that class, and says so if it is MLlib's or Spark Streaming's.

**Test.** `aScriptFailsRatherThanSplitAKeyOrShipADamagedFile` in `StockProgramsTest`.

**Cost.** A barrier stage whose tasks never waited for each other used to run, and is now refused.
