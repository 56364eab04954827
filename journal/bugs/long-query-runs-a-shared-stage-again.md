# A query of more than 32 stages ran a stage again, and mixed the rows of both runs

**How it showed.** A program's `WITH RECURSIVE` gave each of 200 rows a random token, and carried it through 20 levels. The result had 400 tokens, and an accumulator counted 400.

**Found by.** A tester, who compared programs with stock Spark.

**Cause.** `Actions` remembered only the last 32 stages that any of the program's queries had shipped. It shipped an older one again, though later stages had been computed from its first run.

**Fix.** A `Stage` holds its own run for as long as its query exists. The list of recent stages now only lets later queries find them.

**Test.** `ProgramsTest.aLongQueryRunsEachOfItsStagesOnce`.

**Cost.** While a program holds a DataFrame that it has run, the nodes keep the shuffles beneath its broadcasts and subqueries, as they already kept its others.
