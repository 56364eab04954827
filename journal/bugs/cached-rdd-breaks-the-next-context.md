# A cached RDD broke the program's next Spark context

**How it showed.** A program cached an RDD, stopped its context and made another. The first action then failed with a `NullPointerException`.

**Cause.** Before each stage, `Shipper` asked each cache's block manager whether the RDD had been unpersisted, even if that had stopped.

**Fix.** A stopped context's RDDs count as unpersisted.

**Test.** `StockProgramsTest`, with `ProgramsWorld.java`.

**Cost.** None.
