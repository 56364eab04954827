# Keywords in lower case lost a job's seed and its clock

**Found by** the testing of SQL jobs and their retries.

**How it showed.** A retry replaced the output of a job with `tablesample (10 percent)` by another sample, and one with `date 'today'` read the clock again. A seed after `repeatable` was ignored.

**Cause.** Spark's lexer knows keywords only in upper case, and `SqlText.wordsOf` gave it the text as it was.

**Fix.** It gets the text in upper case, as it does from Spark's parser. The other callers take their words from the original text, and ignore their kinds.

**Test.** `SqlScriptTest.samplesLiteralsVariablesAndCachesAreTheSameInEveryAttemptAndAreNoted` now runs its scripts in lower case too. It was seen to fail with the fix undone.

**Cost.** None.
