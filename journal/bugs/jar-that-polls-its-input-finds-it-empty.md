# A jar that polled its input found it empty

**Found by:** testing of the fixes to programs.

**How it showed.** A loop over `ready()` read nothing, and the jar overwrote its target.

**Cause.** [The stand-in for a missing input](spark-submit-gives-a-jar-no-standard-input.md) said that no byte was available.

**Fix.** It says that one is, so the jar reads it and fails.

**Test.** `SparkSubmitTest.aJarHasItsShellsVariablesAndFailsRatherThanFindItsInputEmpty`.

**Cost.** None.
