# A node that had been away brought a complete run's map outputs into the next run

**How it showed.** A node was down when a program completed, so its map outputs were not deleted. The next run mixed them with its own, although a function's input had changed.

**Cause.** Both runs had the same stage names, and running anew rested on deletion alone.

**Fix.** The same as for [a failed program](rerun-of-a-failed-program-uses-old-rates.md): the next run's stages that hold functions have other names. So have those of a notebooks' server each time that it starts.

**Test.** `ResubmissionTest.onlyAnIdenticalRerunAfterAFaultNamesItsFunctionsStagesAsBefore`.

**Cost.** None.
