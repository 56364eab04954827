# A job's code could change a static field of Spark's libraries for other jobs

**Found by** a review of [the state that jobs share](../state-between-jobs.md).

**How it showed.** A jar's task gives Commons Math's `GeneticAlgorithm` another generator of random numbers, and a later job's task gets that generator. Reflection can do the same to any static field.

**Cause.** All jobs shared an executor. Fields had been separated one by one, and no such list can be complete.

**Fix.** A job with JVM code has [executors of its own](../program-executors.md).

**Test.** `OneExecutorTest.eachJobHasItsOwnStaticFieldsFolderAndNativeLibrariesAndItsMarkedFilesAreDeleted`.
