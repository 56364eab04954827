# Open: A sum of 300 columns fails with a bare StackOverflowError, although Spark runs it

**How it shows.** Run `SELECT coalesce(n, 0) + coalesce(n, 1) + ...` with 350 terms, as a generated query over a wide table has them. The job fails with only "java.lang.StackOverflowError". Stock Spark with its default settings gives the rows. Carpool runs 260 terms and fails at 300. The other jobs of the night go on.

**Cause.** `PlanWalk`, in spark/src/main/scala/carpool/spark/plan/Fingerprint.scala, recurses through `add`, `addExpression`, `addFields` and `node`. It takes about eight frames for each level of the expression, on a driver thread with the default stack.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** An expression of about 300 terms overflows the stack. Group its terms in brackets.

**Test.** `known-bugs/run long-expression-overflows-the-stack` is expected to fail. [Its folder](../known-bugs/long-expression-overflows-the-stack/README.md) has the full description.
