# An aggregate with a lambda and a long argument did not compile

**How it showed.** An aggregate had a lambda in one argument, and the same decimal quotient twice in another. Its generated code did not compile. With default settings that only logs an error and falls back to a sort, but with `spark.sql.codegen.fallback=false` the job failed.

**Found by.** `RandomExpressionsTest`.

**Cause.** A lambda makes the aggregate evaluate its arguments on a row. Spark then moves long code to methods of its own, which cannot see the local variables that hold the common parts.

**Fix.** `Evaluation.sharingParts` keeps the code in one method if there are common parts.

**Test.** `GuardsTest.longArgumentsWithCommonPartsCompileOutsideWholeStageCode`.

**Cost.** None is expected.
