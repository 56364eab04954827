# Open: A job's code can change a static field of Spark's libraries for other jobs

**Found by** a review of [the state that jobs share](../state-between-jobs.md).

**How it shows.** A jar's task gives Commons Math's `GeneticAlgorithm` another generator of random numbers, and a later job's task gets that generator. Reflection can do the same to any static field.

**Test.** `known-bugs/run code-changes-a-librarys-static-field-for-other-jobs` is expected to fail. [Its folder](../../known-bugs/code-changes-a-librarys-static-field-for-other-jobs/README.md) gives the cause, and says what has been tried.
