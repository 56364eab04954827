# Sums that shared a wide decimal did not compile, and their filter lost its guard

**Found by:** testing of the SQL core's plan rules and operators.

**How it showed.** Two sums with a long common part made their stage fall back to Spark's row by row operators. There `quantity <> 0` no longer guarded a division, and the job failed.

**Cause.** `FoldCode` gave Spark a null flag as an expression, and Spark passes only variables to the method in which it computes a common part. With 94 columns in one argument, a method also had too many parameters.

**Fix.** The flag is a variable, and an argument with too many columns is evaluated in place.
For the class, `RuleRunner.compiled` compiles each stage as it is bound. If that fails, the stage is bound again without its optional rules, and in the tests the job fails instead.

**Test.** `BatchedAggregateTest.longCommonPartsAndManyColumnsCompile`, and `CheckedRulesTest.aRuleWhoseCodeDoesNotCompileIsTakenBackSoThatFiltersKeepTheirGuards` with planted code.

**Cost.** None for a stage that the driver binds, since it was compiled there anyway. A stage that a program ships as code, or that the reference runs, has its source generated twice and compiled once.
