# A script failed if a variable's name had a capital

**Found by** testing of SQL scripts on a lake.

**How it showed.** `DECLARE runDate DATE` failed with `None.get`.

**Cause.** Spark keeps a variable under its name in lower case, and `ScriptSession` looked it up as it was written.

**Fix.** The name is normalised as Spark does it, by `spark.sql.caseSensitive`.

**Test.** `ScriptResumeTest.variablesComeBackWhateverTheirCase`. It was seen to fail without the fix.

**Cost.** None.
