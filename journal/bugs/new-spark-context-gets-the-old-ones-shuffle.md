# A program's second Spark context got the first one's shuffles

**How it showed.** A script totalled three deliveries, each in a context of its own, and got the first total three times.

**Cause.** Only the ids of their RDDs told two shuffles with the same code apart, and each context counts those from zero.

**Fix.** `Shipper` puts the context's place within the program in each stage's name. A restart reproduces it.

**Test.** `ProgramsTest.aNewContextOrQueryDoesNotGetWhatAFunctionGaveAnEarlierOne`.

**Cost.** None.
