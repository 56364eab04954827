# The default coding repeated a UDF's side effects

**Found by** testing of suspected losses and wrong answers.

**How it showed.** On a link of 20 Mbit/s, a UDF sent each of 400 alerts three or six times, with no fault and no warning.

**Cause.** Only a stage that was not deterministic was left uncoded. Spark's flag speaks of a function's result, and says nothing of its effects.

**Fix.** A stage that calls the program's own code now `runsOnce`, unless the job is restartable or its coding is forced. Samples, speculative copies, preemption and the output's second writer repeated functions too. [The decision](../own-functions-run-once.md) has them all.

**Test.** `LaterShufflesTest#aProgramsOwnFunctionsRunNoMoreOftenThanOnSparkUnlessItIsRestartable`.

**Cost.** See the decision.
