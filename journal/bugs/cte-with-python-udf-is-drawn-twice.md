# A CTE with a nondeterministic Python UDF did not equal itself

**How it showed.** A CTE gave each row a random key and was joined to itself on that key. No rows matched, where Spark matches all.

**Cause.** Spark reuses the CTE's exchange. We find equal stages by fingerprint instead, but a Python function has none, so the two copies ran as two stages.

**Fix.** Within one query, `StageCutter` makes one stage of exchanges that hold functions or outside sources and that Spark calls equal.

**Test.** `ProgramsTest.aNewContextOrQueryDoesNotGetWhatAFunctionGaveAnEarlierOne`.

**Cost.** None.
