# observe() counted no rows in a dynamic overwrite

**How it showed.** The rows were saved, but the observation was all zeros.

**Cause.** A lazy checkpoint ended an execution that had computed nothing, and Spark handed out the totals then.

**Fix.** The rows are published first, in the execution that holds the observer, and the keys are read from the parts.

**Test.** `TableChangesTest.aWriteChangesTheTableThatItNamedAsSparkWould`.

**Cost.** None. The checkpoint is gone.
